# M22: A dataset that came or went during a call was called unknown

Component: library. Status: current.

**Found by** an independent model-run check of clients' records against the promises ([2829](2829-the-last-checks.md), D125 and D136). A second one explained both, and found the third row.

| Trigger | The Python client said | Cause |
|---|---|---|
| A typo in a policy is mended during a call: 17 of 648 calls | `ValueError: there is no dataset 'loans'` | The catalog lacked the dataset. The plan that [M20](2820-M20-a-withheld-dataset-did-not-exist.md) asks for then succeeded, and the old catalog was believed |
| A typo is saved during a call's third try | that the first site by name had published | The dataset had left the catalog, so all its sites counted as changed |
| A policy leaves out the label's dataset | `'loans' has no column 'outcomes.bad'` | Only the main dataset was asked about |

**Fix.** `Snapshot._require_unknown` is asked about every name that the catalog lacks, be it the main dataset, the start of a column's name, or a dataset that has gone since the call began.
It raises the site's refusal. If there is a plan, the call starts again, as after a publication.

A dataset that has gone for having too few rows still restarts the call, since a cross-validation takes `TooFewRows` for the answer of one fold.

**Cost.** A misspelt column takes one or two more requests before its error.

**Tests.** Four in `test_withheld_datasets.py`, each seen to fail first. They arrange what the catalog says, and so wait for nothing. The first row was also seen with a real edit of a policy, before and after the fix.
