# R10: a zero across sites hid a balance that had rounded

Component: accuracy. Status: current.

**Found by** the work of [1472](1472-a-whole-result-beside-a-balance.md), which left it open without a case.

**How it showed.** In `1 + t(a) %*% (b * 100 + share)` the products `a * b` cancel as doubles but not exactly, and the partner's shares add up to zero. The job completed, though with shares that add up to 900 it is refused.

**Cause.** `Contraction` took every result of zero for exact, whatever had balanced in it.

**Fix.** A zero that is the sum of several products is judged like a result of 1: beside a balance of over 2^20 it is disturbed.

**Tried.** Counting every block of the product refused the zero of two amounts that share no row. Only blocks with a coefficient in that cell count.

**What remains.** The zero of a single product passes for exact, and `ReorderedArithmeticTest.soIsASingleProductThatOnlyRoundingMakesZero` is expected to fail. Doubting it [refused `total > 0` of an empty group](2102-E2-past-its-limits-the-range-check-is-off.md).

**Cost.** Large whole terms that balance beside other terms that add up to zero are refused, if the zero matters.

**Test.** `ReorderedArithmeticTest.soIsOneThatLeavesExactlyZero`.
