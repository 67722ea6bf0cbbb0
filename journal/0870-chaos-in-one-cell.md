# Chaos in one cell, and without a sum (R8)

Component: accuracy. Status: current.

**How it showed.** A result that chaos picks was returned if the chaos was in one small cell beside large ones, or in a loop of only products, quotients, `min` and `max`.

**Cause.** `Waypoints` measures a matrix as a whole, and hears only of sums and functions.

**Fix.** `SwingingCells` picks out each cell that has turned back 16 times, and watches it at its own size. It also hears of the operands of every minimum, maximum and comparison.
Products and quotients are linear in their logarithms, so only those steps can make them chaotic. They are not watched themselves, since conjugate gradient's step lengths
differ between any two runs.

**Test.** `LuckyAgreementTest`: `chaosInOneSmallCellIsSeen` and `chaosOfProductsAndQuotientsIsSeen`.

**Cost.** A few operations for each central cell in a loop, and up to 3 MB for each run. [Its limits](../docs/limits.md#of-the-accuracy-check) bound that.
