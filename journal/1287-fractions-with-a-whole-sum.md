# Fractions with a whole sum, beside a balance (R10)

Component: accuracy. Status: current.

A reader of the rewrites found it ([1240](1240-what-is-left-of-a-balance.md#what-remains)). It stays open: `ReorderedArithmeticTest.fractionsWithAWholeSumAreRoundedByABalance`.

**The attempt.** No whole result passed for exact beside a balance (`Bilinear.passesForExact`). That refused the test's script. It also refused `sum(huge + round(z))` with a drift of 5.4e-7, although every engine gives the same whole number for it,
and `aBalanceThatRoundsNothingAwayCompletes` requires that it complete. So it was not kept.

**Why no rule on the tables can do better.** A product across sites is read from sums over rows. A partner's column of 1.25 and 1.75 in turn has the same sums as one of 1 and 2 in turn, against any column that is the same in both rows of a pair.
Beside terms of 2^52 the first is rounded in a pooled run, and the second is not. The coordinator gets the same replies for both, and must return both or refuse both.

**What was not tried.** The sites could be asked to count the rows in which a column is whole, as a further premise. Every approval of a product across sites would have to list that count, or its job would be refused where it now completes.
