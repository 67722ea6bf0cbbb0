# The spread about a whole sum, and a whole cell of a table (R7)

Component: accuracy. Status: current.

**How it showed.** `sd(fee) > 0` of a column of 0.1 was returned as false ([1073](1073-campaigns-against-the-proof.md)). A whole cell of `t(A) %*% B` was taken for exact
([1093](1093-zeros-and-wholes-that-passed-for-exact.md)).

**Cause.** One replay asks whether it would matter if the whole sums were not exact. It gave the mean a kink, but the sum of squares about that mean stayed at zero, since no run had moved it.
And tables were left out of that replay.

**Fix.** In that replay a zero that no run moved takes the kink of its recipe's broadcast values. If that matters, the sites are asked whether the whole sums are exact, as before.
A table of up to 256 cells is treated as a product with a vector is.

**Tests.** `SeeminglyExactTest.theSpreadOfAConstantWhoseSumsAreWholeNeedNotBeZero` and `LateTiesTest.aWholeTableThatIsMagnifiedIsRefused`.

**Cost.** One more round trip, with a pass that is not vectorized, for a script that tests the spread of an intercept for zero. The same for one that magnifies the last places of a small X'X with a whole cell, or branches on them.

## What remains

A larger table, whose slow pass grows with the square of its columns: `KnownRoundingMissesTest.aLargeWholeTableThatIsMagnifiedIsRefused`.

[1284](1284-a-whole-cell-of-a-large-table.md) has since raised the limit.
