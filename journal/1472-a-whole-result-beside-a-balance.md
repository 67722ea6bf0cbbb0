# A whole result beside a balance (R10)

Component: accuracy. Status: current.

**The first guess** was that [1287](1287-fractions-with-a-whole-sum.md) needed no cure. Its script returns the sum of exact arithmetic, which is a centralized computation.

**Why that was wrong.** The balance can itself be made by rounding. In `t(a) %*% (b * 100 + share)`, let `a * b` be 0.1 * 3e10 in one row and 0.3 * -1e10 in the next. As doubles those cancel, and exactly they do not.
The job returned 900, and the exact sum is 900.008. NumPy gave 900 in 33 of 3,000 orders of the rows. With a factor of 1 in place of 100, and 1.2345678 for the first row's share, it gave 900 in none, nor on the stored rows.

| Option | Outcome |
|---|---|
| No whole result passes for exact beside a balance (1287) | also moves a count that is read from a table beside an ordinary zero |
| **The same, if the balance is over 2^20 times the result** | taken. A smaller one rounds away less than the tolerance |
| Ask the sites whether the small term is whole | every approval of a product across sites would have to list that count |

**Cost.** `sum(huge + round(z))` across two sites is refused, though it has one answer, and so it left `aBalanceThatRoundsNothingAwayCompletes`. `sum(huge) + sum(z)` still completes.

**Tests.** `ReorderedArithmeticTest.fractionsWithAWholeSumAreRoundedByABalance` and `aBalanceThatOnlyRoundingMakesIsRefused`.

**What remains.** A result of exactly zero still passes for exact. Otherwise the plain product of two balanced columns would be refused.
