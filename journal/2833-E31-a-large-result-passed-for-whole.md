# E31: A large result passed for a count

Component: accuracy. Status: current.

**Found by** an independent model-run attempt to break the fix of [E12](3704-E12-cells-whose-roundings-lean.md).

**How it showed.** With amounts in the billions, as in rupiah, a close fit's residual sum of squares completed up to 3e-9 off on 9 of 240 books. The same books divided by 2^24 were right.

**Cause.** That fix left whole results alone, since they are counts as a rule. Every double from 2^52 on is whole.

**Fix.** A result counts as whole only if its terms are under 2^44, as elsewhere in the check. None of the 240 is wrong now.

**Cost.** Exact sums of large whole amounts that cancel as far take a second attempt, and are refused across a partner.

**Not tried.** `GramTable`, `BalancedCells` and `LinearColumn` also test for whole numbers without a bound.

**Test.** `LeaningCellsTest`, in two units, seen to fail first.
