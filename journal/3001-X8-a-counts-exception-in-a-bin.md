# X8: a count gave its one exception in a bin

Component: disclosure. Status: current.

**Found by** an independent model-run test of the rule for parts: see [2455](2455-a-standard-amount-by-two-more-routes.md).

**How it showed.** All of a bin had one card but for a borrower with seven, and the bin's mean said so.

**Cause.** Counts and codes were exempt, since a small bin seldom has 50 rows off its commonest count.

**Fix.** They are refused if the rows off the commonest value are few, and also under a tenth of the bin. A bin of 50 thus needs five such rows or none, and one of 500 needs all 50.

**Tests.** `PartRuleTest.aCountHidesNoExceptionInABin` and `aCountThatVariesAsCountsDoIsSummedInASmallBin`.

**Cost.** Such means are NaN, and a fit goes without those cells of its Hessian.

**What failed.** Holding a count to this in its own bins. The library sums it there to tell a handful of rare values from thirty, and without that an ordinary count of public records was left with one bin.
