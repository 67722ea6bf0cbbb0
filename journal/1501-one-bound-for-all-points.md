# One bound for all of a path's points

Component: scan. Status: current.

**Problem.** A path of 300 points and 331 columns has 100,000 cells. The gate must judge each as it would in a stepped loop, and twice if its column is shifted.
A cohort of the smallest lender has 2,100 rows, whose products take a few milliseconds.

| Option | Cost | |
|---|---|---|
| Count every cell exactly | 1.5 kB a cell, so 150 MB, and several times the products | kept for doubtful cells |
| A `StackedEvidence` for each point | 29 ns a row and point at 21,000 rows, so 9 µs a row | needs each batch's sums at each point, which a skeleton never forms |
| Witness rows, with each column's range | nothing for each row | by arithmetic, 256 rows cover a range of only 90 deviations, and no rare flag |
| **Each row's least and greatest residual along the path** | that of two more points | chosen |

Only the last was built. At every point, a term lies between the cell times the row's least residual and the cell times its greatest. Three sums for each column then
bound the mass from below, and any k terms from above by Cauchy and Schwarz. That proves rules 3 and 4 for the column at all points. Where a heavy tail spoils the squares, the first 147 rows
bound the rest. Rule 5 cannot be had so. It takes 50 unequal pairs for each cell, and only the cells that lack them are followed beyond the first batches: at the point zero a
residual has two values, so a fixed sample would leave every flag in doubt.

The sums took 13 to 17% of a pass of ten points. A lower bound holds for any subset of the rows, and once it is large the column's range in the dataset will do for the upper. So both
now rest after some thousands of rows, and took 4% at 200,000. A computed column has no known range, and keeps its upper sum.

**Checked.** On 1,600 random cases at the edges of the rules, a path was cleared exactly when all its steps were. A descent on 2,100 rows with flags, heavy tails and a constant
column needs no second pass. At that size a whole path costs about 30 ms, of which the pairs took 15%.

**What it costs elsewhere.** One wild point makes the least residuals tiny, and may send all the columns of its fragment to the exact count.

**The curvature** is read from the table of moments that the cohort's other fits use. Power iteration suggests a step of the ladder, and an elimination of `bound * I - X'X` certifies it.
The general Cholesky solver, with its balancing and copies, was a third to a half of the 20 ms that a bound took in a small burst, so the elimination is written out. The gain was not timed.
