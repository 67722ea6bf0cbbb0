# LK19: going back and then erasing gave the erased row

Component: joins. Status: current.

**Found by** an independent model-run test. February was served and withdrawn. It was published again with `--erase`, less one loan, and was served. Two means gave that loan's amount.

**Cause.** Its loans counted as new against January, and rule 7 was skipped for an erasure.

**Fix.** Rule 7 now compares an erasure with the tables before the last too. A near copy closes the book, and none of its rows counts towards opening it. A table that an erasure closed also comes back closed.

**Test.** `ErasureTest.aWithdrawnExportLessOneLoanClosesTheBookAndItsLoansAreNotNew`, and `LinkingTest.goingBackToARangeThatAnErasureClosedLeavesItClosed`.

**Cost.** An erasure reads the fingerprints of up to eleven earlier tables.
