# Kept evidence serves only if a fresh audit would agree

Component: scan. Status: current.

**Problem.** After an append, a table of moments is audited from kept evidence ([1731](1731-moments-after-an-append.md)). Its test showed that every released cell is lawful. `AppendedAsAfreshTest` asks for more: the
same release as at a site that has kept nothing, over three awkward months, with weights, cohorts and folds. Two of its first four seeds released cells that the fresh audit withheld.

All 24 such cells that were traced had one cause. New outliers had widened the bound on their terms, up to 3,500 times. An audit's cap follows the ranges, so the fresh one could no longer show that the terms
are spread, where the old evidence could. So no rule was broken, but what a site withheld depended on when it was last restarted.

| Option | Old rows read again | |
|---|---|---|
| Leave it | as before | a release cannot be checked by making it again |
| Drop a cell's evidence whenever its range grows | all of them, for any rare pair | loses what the evidence is for |
| **Drop a limit then, and judge a tally under the new cap** | until the reopened cells settle | taken |

A tally's capped mass is a lower bound on what the larger cap would give. So a tally that passes with it would pass afresh, and one that fails with no cap at all would fail afresh. Only those between are reopened.
The update no longer looks at the new terms of cells that were settled early.

Thirty seeds then gave the same cells, withheld and released. The cost on the tape book was not measured again. It is at most the audit's one pass, 92 MB, where it was 41 to 84.
An audit's early verdicts still depend a little on the order of the rows, with or without an append.
