# X2: A local cluster let any script read the user's own files

Component: operations. Status: current.

Found by an independent model-run test of privacy. It had been listed as part of S1.

## How it showed

After `cluster up --data`, or `cluster publish` of one's own files into a cluster of generated rows, one job read 200 incomes to the cent. The command printed a warning, and the audit was clean.

## Cause

`UpCommand` and `Bootstrap` gave every site `"scripts": ["*"]` unless `--policy` said otherwise. No gate can judge an arbitrary script with exact answers ([0601](0601-only-the-policy-stops-an-analyst.md)), so that default was the leak.

## Fix

A `"*"` in a policy is now always the owner's word. There were three ways round that.

- **`--data`** starts with `["library"]`, with no segments and no folds.
- **`--rows`** starts with `["library", "any-while-generated"]`. Both `publish` commands go through `PublishOptions`, which takes that entry out before the site is handed a file. A policy binds the site's next
  message, so no job can meet the new rows under the open policy. `--policy` does not copy the entry to other sites.
- **An older folder** has no file `format`. `RunFolderFormat` replaces each policy that equals the old default, once, before `up`, `start` or `publish` does anything. A site keeps any script only if its rows were
  generated and its history is there and shows no publication.

## What was rejected

- **Marking generated tables at the site,** so that any script could go on reading those beside the user's files. A site announces one flag for "needs approvals", on which the planner, the log's lines and the rule on lone lenders all rest.
  That would have become a flag for each table of each version, inside the code that a lender must review, for the sake of a demonstration.
- **Refusing the publication** until a policy is given. A program that publishes and then uses the Python client would have stopped for no gain.
- **Opening the policy again if the publication fails.** Another publication may have succeeded meanwhile. So a refused file also closes the site, and the command says so.

## Cost

A script of one's own on one's own files needs an approval, or `"*"` in a policy. Folds need a policy with their seeds. An older folder whose owner had given the very terms of the old default cannot be told from one that had none, and is closed too.
The tests' harness and the benchmark now pass `any-script.json`.

## Tests

`core/test_default_policy.py` takes each of the three ways, and the manual's steps for an approval.
