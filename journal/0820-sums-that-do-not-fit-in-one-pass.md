# Sums that do not fit in one pass

Component: scan. Status: current.

**Caused by the fix for H3.** Twelve column means of functions of 400 columns, at a site whose threshold is 500, had completed and
now gave `LIMIT_EXCEEDED`.

**Cause.** All of a step's aggregates over one cohort were one consumer, those of every perturbed run too. Each is now charged its
worst case at the site's threshold, so together they passed the limit of a pass, though each is small. More perturbed runs made that likelier.

**Fix.** `PlainAggregates` halves what one pass cannot take, and the halves go in turn. Only an aggregate that does not fit by itself is
refused. A value that the discarded program was to keep is written by the next.

**Test.** `StepMemoryTest`.

**Cost.** Such a step takes several passes, and computes again what its halves share.
