# M23: Further columns after an append denied every job

Component: disclosure. Status: current.

**Found by** an independent model-run test of an operator's work.

**How it showed.** Under approvals, a lender appended 80 rows to a table of 20 columns. It then published 20 more columns for the same borrowers, and `publish` exited 0.
Every job on the first table was `SMALL_BATCH` from then on. A dataset cannot be taken away, so that lasted until the next month's rows.

**Cause.** The latest new rows must be 10 more than twice the columns of all datasets with their keys. A job checks that with today's columns. A publication checked it only for a dataset whose own rows changed.

**Fix.** `BatchRule` checks every dataset of the new version, after an append or an erasure alike, and holds back a version that would leave one with too few. It says how many rows are needed.
A dataset that has too few already, as after a higher threshold, holds nothing up.

**Not taken.** Counting only the columns that the version before the batch had would let such a publication through, and looks sound: no earlier answer has the others.
But the store does not record them, and it would loosen a rule of privacy with no time for an attempt to break it.

**Cost.** Such columns wait for the lender's next batch. If the other lenders add a column to the same dataset meanwhile, jobs that include this one fail by name until it follows.

**Not covered.** Further columns also raise what each segment and fold needs. Jobs on such a cohort can then be denied, and the publication does not say so.

**Tests.** `BatchRuleTest`, seen to fail first. The finder's script passes on real processes, with a new dataset and with one new column.
