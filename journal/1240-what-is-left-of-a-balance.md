# What is left of a balance

Component: accuracy. Status: current.

Bug R10. The first two cases below came with [1172](1172-columns-that-share-no-row.md) and [1173](1173-extreme-constants-as-coefficients.md), and the others are older.

**How it showed.** The lenders' `a` and `b` share rows, whose products balance exactly, and `z` is a partner's column. Each job completed, and was far from its pooled run.

| Script | Cause | Fix |
|---|---|---|
| `t(a) %*% (b * 1e13 + grade * 0.1)` | The result was whole, so the script's own run asked for no premise. A perturbed run's was not, so that run took the columns to share no row, and perturbed runs confirm nothing | `ExactZeros` is asked whenever the cell has another term, whole or not |
| `sum(signs * filed * 1e100)`, `t(a) %*% (b * 1e17 + grade)` | A whole result passed for exact. Every large double is whole | It passes only if the terms that balanced are below 2^53 |
| `t(a) %*% (b * 1e13 + z - mean(z))` | The constant went with `b`, so their term was not exactly zero | A term counts as a zero if only a small constant is left of it |

**Tests.** `ReorderedArithmeticTest.whatIsLeftOfABalanceIsNotExactForBeingWhole` and `aSmallConstantDoesNotHideABalance`.
`aTrueZeroOfHugeColumnsDoesNotDisturbAWholeTerm` holds the other side.

**Cost.** A product across sites with a true zero that dwarfs a whole term, or a constant, now asks for the count of shared rows, which may take a round trip.
Under approved scripts, which list no such count, it may now be refused.

## What remains

If the small term has stored fractions that add up to a whole number, no table tells it from a term of whole numbers, which the balance would have left exact.
To refuse both would refuse sums of whole numbers that have one answer. `fractionsWithAWholeSumAreRoundedByABalance` is expected to fail.
A result of exactly zero still [passes for exact](../docs/accuracy.md#what-it-can-miss).

[1287](1287-fractions-with-a-whole-sum.md) has the attempt that failed.
