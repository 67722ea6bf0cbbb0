# ER9: a column that two datasets share blocked an erasure

Component: store. Status: current.

**Found by** an independent model-run test. A guarded lender whose `loans` and `labels` both named the borrower could not erase anyone, from both at once or from one at a time. A small append to both was refused, where it should wait.

**Cause.** `CopyRule` compares a new table with the other datasets' last tables. It took in the hidden columns of borrowers, which no job can sum. And the new `labels` differs from the old `loans` in just the rows in which it differs from the old `labels`, which the rule between versions already judges.

**Fix.** Hidden columns are left out. A column is not compared with another dataset's old table if the two datasets have the same keys before and after, both are replaced, and they agreed in that column before. They are then one book, which is served or waits as one.
Dropping the comparison with old tables altogether would let a copy of last month's book, less one row, be published beside a large month.

**Test.** `VersionRuleTest.aSmallChangeToAColumnThatTwoDatasetsOfOneBookShareWaits`.
