# A bound of `rand` or `seq` that may be zero was refused (R7)

Component: accuracy. Status: current.

**How it showed.** `rand(rows = 3, cols = 1, min = mean(r), max = 1)` of residuals `r` was refused, and so was `seq(mean(r), 1, 0.3)`.

**Cause.** A parameter whose range holds zero was taken for a decision, as a flag is.

**Fix.** A bound is no decision, and its range goes to the cells (`Call.bound`). The length of a sequence is still one.

**Tests.** `RangesTest.aBoundOfRandomNumbersMayBeZeroButForRounding` and the one after it.

**Cost.** None.
