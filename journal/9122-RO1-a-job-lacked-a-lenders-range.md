# RO1: a job completed without a lender's rows

Component: joins. Status: current.

**Found by** an independent model-run test. A script read a linked dataset only in a branch. One lender's link had been refused, and the dataset had 3,000 rows for 5,000 loans.

**Cause.** Only the dry run checked a lender that the job did not pin.

**Fix.** `LinkWait` applies the same test to the pinned ranges of every dataset that the job may read, and first waits for a link that is being made.

**Test.** `RowBasisTest.aJobWaitsForALendersRangeAndDoesNotGoWithoutIt` and `itGivesUpOnALinkAsOnASilentSite`.

**Cost.** A job fails even if its branch would not have been taken. A link that cannot be made for want of a network now costs a job its whole wait.
