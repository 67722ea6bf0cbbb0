# The size of a wide sum that cancels

Component: accuracy. Status: current.

**The problem.** Since [1480](1480-shift-each-cell-and-scale-once.md) a wide sum shifts each cell. A centred flag then has only two terms, 0.3 and -0.7, whose roundings
lean one way and add up. Before, the raw zeros and ones were added exactly. On 200,000 rows with exactly 70% ones, `1 + 1000 * colSums(X - p)[1, 3]` was returned 7.6e-9 from exact
arithmetic and 4.8e-9 from NumPy's pairwise sum, with an estimated error of 2.4e-10. The same sum of one column was refused.

**Cause.** A site tells the likely size of a sum that has cancelled, and the perturbed runs move it by last places of that. The certificate added up the magnitudes of the batches' sums,
and divided by the root of the number of *rows*. That is too small by the root of a batch's length, 16 to 45 times.

| Option | Outcome |
|---|---|
| **Divide by the root of the number of batches** | taken. It is within a factor of two of the exact count's size, and costs nothing |
| The root of the batches' squares | as good, but one row can dominate it where rule 4 passes, and the size leaves the site |
| Count a cancelled sum term by term | every `colSums` of centred columns would take the slow path that 1480 closed |
| Tell a share of all the terms' magnitudes | right for repeated terms, but 7 times too large at 200,000 rows for others, and the certificate cannot tell them apart |

Test: `FoldedRoundingTest.aWideSumThatCancelsIsToldToBeAsLargeAsANarrowOne`.

**What remains.** The error of repeated terms grows with the rows, and the size only with their root. With 200 in place of 1,000 the script is returned, 1.5e-9 from exact arithmetic.
NumPy, adding one by one, agrees with it in 5 of 500 orders of the rows, and is 1e-7 off on the rows as stored.

**What held.** 1,200 products of sparse standardized columns near the 50-row rules, with pivots, masks, contrasts and weights from 1e-300 to 1e140, got the verdicts of brute force.
No sum was further off than 5e-15 of its terms' magnitudes.
