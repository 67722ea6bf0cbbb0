# K12: printed text and small cells are not checked

Component: accuracy. Status: superseded by [5503](5503-K12-printing-only-checked-digits.md).

**Found by** a model's reading of the accuracy check ([1470](1470-which-centralized-run-agrees.md)). [3701](3701-K12-printed-numbers-and-small-counts.md) mends a part of it.

**How it shows.** `print(sign(d))` prints what rounding made of a zero. `rbind(1, d)` is returned, and is right to 1e-9 as a whole, though its second cell is only rounding.

**Cause.** Only outputs are compared, each by its norm.

**Considered, and not built.** No right digit can be given for such a value, so the only cure is a refusal. For text that would end every fit that prints its last gradient, which is what the error messages advise in place of writing it. For cells it would end every fit with a coefficient that is zero but for rounding.

**Test.** `UnfollowedTiesTest.aPrintedValueThatRoundingDecidesIsRefused` and `aSmallCellThatIsOnlyRoundingIsRefused` are expected to fail.
