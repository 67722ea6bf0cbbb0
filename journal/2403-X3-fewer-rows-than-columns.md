# X3: X'X of fewer rows than columns gave every row's income

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library and approved scripts.

**How it showed.** With `data=defaults`, a dataset of one column, `pca_eigen` on a fold of 139 rows and 180 columns of `loans` gave all 139 incomes. So did X'X before and after an append of 60 rows to 80 columns.

**Cause.** A part needed 2p + 10 rows, but p was the width of the dataset that was cut, and not of those that were summed. New rows needed only 3.

**Fix.** `PartRules.leastPart` counts the columns of all the site's datasets with those keys. Under [the rule for parts](2450-every-sum-is-judged-in-each-part.md), each part's actual rows must reach it, and so must its rows that are new since each earlier version. `publish` holds back a smaller batch.

**Tests.** `PartRuleTest.aFoldNeedsMoreRowsThanThereAreColumns`.

**Cost.** A wide table needs large appends: 810 rows for 400 columns.

**What was rejected.** Counting only the job's own columns. Jobs on two columns at a time piece the whole table together.

**Left open.** A whole site with fewer rows than columns is still served.
