# A shift folded into a sum (B1)

Component: accuracy. Status: current.

**How it showed.** A tester of the language took `colMeans(X - mu)` of 200,000 rows and eight columns near 700, with the means as literals. A cell was 6.6e-9 off, and was said to be within 1.5e-10.

**Cause.** The shift was taken off each batch's raw sum, which is rounded at the size of the raw cells times the batch's rows. The perturbed runs move a sum only by the last places of the shifted terms.

**Fix.** A cell is summed term by term if the shift, times the sum of the weights, is over eight times the magnitudes of the shifted batches (`Certificate`).
Residuals have both signs and add up to little, so the gradient of a fit that is near its end is still stacked.

A tester of this fix got past it with a contrast of earlier and later rows, whose weights add up to nothing, and was up to 4.6e-9 off. So the same holds where the batches' own sums of weights
make it 32 times. That also takes in any weights on a column whose shift is over 32 deviations.

**Still open (R12).** Another tester got past that with signs that alternate in runs shorter than a batch, and was up to 9.2e-9 off after cancelling all but one part in 100,000: 29 of 48 such answers were wrong, and 1 of 16 with random signs.
Two cures are left to try: to follow the running sum of the weights within a batch, or to fold no shift of over about two deviations, which would slow every descent on standardized columns.

**Tests.** `FoldedRoundingTest.aSumOfShiftedCellsIsNotRoundedAtTheSizeOfTheRawOnes` and the next.

**Cost.** A plain or weighted sum of shifted columns takes the exact count, which may be a second pass at the site. So may the first turns of a descent on standardized columns. It takes no round trip more.
