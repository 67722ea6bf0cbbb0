# Two spellings of one sum, computed apart (R7, N16)

Component: accuracy. Status: current.

**How it showed.** With `a = rowSums(X * t(w))` and `b = X %*% w`, `mean(log(abs(a - b) + 1e-12))` was returned, as if `a - b` were zero in every row. So was `sum(a >= b)` after 256 other row sums,
and `max(abs(a - b)) == 0`. Exact arithmetic agrees with all three, but NumPy does not.

**Cause.** Both spellings are one product. [1282](1282-two-spellings-of-one-sum.md) told them apart only in the ranges, only before a list of steps, and only for the last 256. Two readers had already lengthened that list.
The root is that the difference is an exact zero in the perturbed runs too, so nothing measures its size.

| Option | Outcome |
|---|---|
| Lengthen the list, or list the harmless steps instead | Not built. It leaves `sum(abs(a - b)) == 0` and `1e12 * sum(abs(a - b))` |
| Tell them apart in the ranges everywhere | refuses `max(abs(a - b)) < 1e-9` (1282) |
| Always compute the row sum as written | a round trip more for a descent that is written so, and its approvals no longer fit (1282) |
| Move the row sum's weights in perturbed runs | Not built. Whole weights cannot be moved without refusing whole scores |
| **Compute it as written in an aggregate that has both** | taken |

The difference is then ordinary rounding, which the perturbed runs measure and the ranges follow. A margin is returned, and a test for zero is refused. The list, the limit of 256 and the renaming are gone from `BroadcastRanges`.
`WeightedRowSums` knows the rewritten products by weak references, so it has no limit. A script that never writes such a row sum pays nothing, and one that does pays a walk over each aggregate's recipe.

**What failed.** The first version computed them apart in every aggregate. That passed in memory, but on a real cluster `max(abs(a - b)) < 1e-9` failed as `TOO_FEW_ROWS`: the greatest rounding error
is that of a few rows. It is the usual reason to write both, so that one form keeps the single product.

**Cost.** An approved script with both spellings of one product in one aggregate must be approved again. A script that writes their difference as an output is refused, like any other residual.

**What remains.** `max(abs(a - b))` is 0, and so is equal to 0. In `sum(a == max(b))` no aggregate has both, and the count is 1. Both are the answers of exact arithmetic, and `SeeminglyExactTest` holds them to it.
The greatest gap between functions of the two, such as their sigmoids, is refused like any other extreme of a few rows.
