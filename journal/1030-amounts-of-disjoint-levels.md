# Amounts of disjoint levels across sites

Component: accuracy. Status: current.

Found in a review of [1021](1021-a-zero-that-is-scaled-up.md).

**How it showed.** With dummies `D`, loan amounts near 1e5 and a partner's `z`, `t(A) %*% A` was refused for `A = cbind(D * amount, z)`.

**Cause.** The amounts become the weight of the dummies' table. Its sums then count as a scale above 2^80, under which no zero was believed,
and across sites there is no pass to fall back on.

**Fix.** Where there is no such pass, and the weight has one or two factors, the zero rests on the premise of 1021: four factors of at least 2^-200 cannot underflow.

**Tests.** `ReorderedArithmeticTest.amountsOfDisjointLevelsCompleteBesideAPartnersColumn`, and the one after it.

**Cost.** The premise's round trip, for jobs that were refused.

**Limit.** Since [1020](1020-balanced-whole-numbers.md), a large term that is exactly zero still disturbs a far smaller one beside it. So
`t(D[, 1] * amount) %*% (D[, 2] * amount + z * 1e-3)` is refused, although it had been right. No table tells such a zero from one that has balanced.
