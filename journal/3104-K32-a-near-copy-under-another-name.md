# K32: a near copy of a dataset under another name gave a borrower away

Component: disclosure. Status: current.

**Found by** a model-run review of the manual's limits, and then tried on two sites that admit only the library.

**How it showed.** A lender published `clean`, which was `loans` without one of its 3,000 rows. Two calls of `means` gave that income, 14,997.44, to the cent. So did a copy with fewer columns, one with new keys, and one with that income set to 0.

**Cause.** Rule 7 compared a dataset only with its own versions.

**Fix.** Under approvals `CopyRule` compares each new table with the other datasets' tables of nearly its length. It counts the values of each column that both name, so keys, order and other columns hide nothing. All four copies are now refused.

**Test.** `VersionRuleTest.underApprovalsANewNameHidesNoCorrection`, and the two after it.

**Cost.** Two datasets of nearly one length that share a column's name are both read whole at each publication, even at an append. A new site with such a copy does not start until one is left out.

**Still open.**

- A copy whose columns are renamed too: `newNamesForTheColumnsHideNoCopy` is expected to fail. Comparing all pairs of columns would still miss one in another unit.
- A copy of nothing but flags or short codes. Two unrelated labels can have nearly the same counts.
- Copies that are already served are compared only when one of them next changes.

**The rest of K32.** Fifty other changes hide one from rule 7, but under approvals each sum must then have enough new rows. Where any script is admitted, the rows can be read anyway.
A waiver, and the third step of an erasure, make the site forget earlier versions on its owner's word: it cannot both forget a row and compare with it.
