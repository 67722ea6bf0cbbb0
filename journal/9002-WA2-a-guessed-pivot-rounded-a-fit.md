# WA2: a guessed pivot rounded a fit

Component: accuracy. Status: current.

**Found by** an independent model-run test of the core's arithmetic.

**How it showed.** A ridge on a rate, an APR just above it and an income was 4.5e-9 off. The library's `Ridge()` was 1.5e-9 off with its defaults, and 8e-9 after an append.

**Cause.** A column of two rates got no guessed pivot, so it was summed about zero, and then moved to its mean. That cancelled fifty times the roundings of 128 equal terms.
A table was summed again only beyond 256 times, and the check saw only the moved cells.

**Fix.** A table is summed again if a column's squares about the pass's pivot are over four times those that leave. That one test replaces the limit on the distance from the mean,
and holds for a first pass, an append, overlapping tables and workers. So that it seldom fails, a pivot is guessed for a wider column than before.
Panels are added in runs of 16, and a table takes 12 appends at most. The loss cannot be stated, since its size is that of a guessed pivot, which is one row's value.

The finder's fits are now within 1.1e-11 of extended precision, and none is refused.

**Tests.** `RepeatedTermsTest.aColumnIsSummedNearThePivotThatItLeavesWith`, and the two on appends after it; `GramKernelTest.equalTermsAreAFewLastPlacesOffAtMost`.

**Cost.** The kernel of X'X takes 1.15 times as long. A table whose first rows are untypical takes one more pass, once for each version, and so does every thirteenth append.
[9000](9000-keep-the-digits-or-state-the-loss.md) has the figures.
