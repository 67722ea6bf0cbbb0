# Chaos without a sum, and squares

Component: accuracy. Status: current.

**Problem (R8, R6).** After 200 turns of `z = sin(3.14 * z)`, a result that the chaos picked was returned on 5 of 20 tables. `sign(sqrt(m) ^ 2 - m)` was returned on 4, where
`sqrt(m) * sqrt(m)` was refused on all.

**Cause.** `Waypoints` heard only of aggregates, sums and matrix products, so it never saw the runs part. `^ 2` counted neither as a product nor as a library function, and was not disturbed.

**Fix.** It also hears of remainders and transcendental functions. A square of a rounded value is disturbed as the product is.

**Test.** `LuckyAgreementTest`: `chaosWithoutASumIsSeen` and `noRoundedValueIsLeftUndisturbed`.

**Cost.** A script whose runs part only in such a function now gets the further runs too.

**What remains.** Runs count as apart at 2% of a whole matrix, so chaos in one small cell beside large ones is not seen: `chaosInOneSmallCellIsSeen` is expected to fail. Judging each cell by
its own size would take every coefficient that is only rounding for chaos, and give ordinary fits eight runs. A loop of nothing but cells' products, quotients and extremes is not watched either.
