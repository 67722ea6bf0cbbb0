# Plain sums compensate each addition

Component: scan. Status: current.

**Problem.** [1534](1534-a-shift-in-two-parts.md) left about 1e-11 of one-sided rounding in sums of one column, and of flags that were centred in the file. A script can magnify that past 1e-9.

That entry rejected compensation as several times the work in the hottest loop. But the hottest loop is a gradient's, and a plain sum is mostly asked once.

**Decision.** A sum whose weights are all 1 leaves the stacked product, and keeps what each addition loses in a second vector (`CompensatedColumnSums`). Every plain sum that is counted term by term does the same (`CompensatedSum.addAll`).
The gate's evidence is as it was. On 100,000 centred flags both now give the exact sum.

**Cost.** The wide kernel was 0.4% of a lender's time under the `cleaned` mix, which has the most plain sums.

**What failed.** Products that are counted term by term were compensated too. Matched pairs of opposite weight then gave exactly 0, as exact arithmetic does, and the accuracy check takes a zero for exact.
So three scripts of the edge suite returned a result where NumPy's moves with the order of the rows. Products add plainly again. A plain sum of such pairs can still give that zero.

**Left.** Products with other weights, and sums that the planner reads from X'X, still add each batch of rows plainly.

**Test.** `FoldedRoundingTest.norDoThoseOfFlagsThatWereCentredInTheFile`.
