# Columns that share no row

Component: joins. Status: current.

The false refusal that the fix to R10 caused, and that [1030](1030-amounts-of-disjoint-levels.md) left.

**How it showed.** With dummies `D` and a partner's `z`, `t(D[, 1] * amount) %*% (D[, 2] * amount + z * 1e-3)` was refused, though it has one answer.

**Cause.** Its large term is exactly zero. If that term's rows had balanced, they would have rounded `z` away, and no table tells that from columns that share no row.

**Fix.** A count does. Where such a zero would cost a result across sites its digits, and its columns lie at one site, `ExactZeros` takes them to be disjoint,
on the premise that no row has values in both. If the premise fails, the job starts again and takes the term to have balanced, as before.

**Tests.** `ReorderedArithmeticTest.aTrueZeroDoesNotDisturbASmallTermBesideIt`, and the one after it for columns that do balance.

**Cost.** A pass for the count, and perhaps a round trip, for jobs that were refused or nearly so. The count is the gate's like any other, and no approval lists it:
under approved scripts such a job ends as it did. Columns at two different sites cannot be counted, and are still taken to have balanced.
