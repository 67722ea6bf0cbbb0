# WA3: a shared table rounded a cohort

Component: accuracy. Status: current.

**Found by** an independent model-run test of the core's arithmetic.

**How it showed.** A ridge on the open loans of a book with 52 columns was right for the first analyst, and up to 3.3e-9 off for each later one.

**Cause.** A shared table is summed about the whole book's pivots. Closed loans have a rate of zero, so the rate had none. A job's table might lose 256 times in the move
to its cohort's pivot, and the check was not told.

**Fix.** A derived table is held to the limit of [any other](9002-WA2-a-guessed-pivot-rounded-a-fit.md), and the columns that exceed it are summed from the rows. A correction is added in runs of 16.
The finder's five jobs are now within 5.2e-12 of extended precision.

**Test.** `RepeatedTermsTest.aCohortsTableKeepsItsDigitsWhenItIsShared`.

**Cost.** One narrow pass for each job whose cohort lies far from the book's pivot in some column. Pivots of a cohort's own would spare that, but cohorts could then share no rows' products.

**The same review's lead.** A table that stood in for the perturbed runs' was known by its columns alone, so another cohort's table of those columns was not probed for ties.
No wrong answer was seen. It is now known by its cohort too (`OwnTablesTest`).
