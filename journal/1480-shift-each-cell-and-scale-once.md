# Shift each cell, and scale each sum once

Component: scan. Status: current.

**Bugs R11 and R12, and a burst that no longer ended.** With seed 9401, 11 of 200 jobs were still running after 1,670 s.

**How we knew.** A profile of the largest lender had 58% of its samples in the gate's term-by-term count. The fix of [1289](1289-a-shift-folded-into-a-sum.md)
sent a shifted sum there whenever its weights had a mean, which the residuals of a descent have until it is near its end. R12 stayed open all the same.
So a matter of rounding was going down the path that was built for doubts about disclosure, and both faults had one root: the shift was taken off each batch's sum.

**Options for the shift.**

| | For a row of one gradient on 360 columns | R12 |
|---|---|---|
| Take it off each batch, with three tests for cancellation | 600 ns in the exact count, once a test fails | open |
| A fourth test, on the running sum of the weights within a batch | the same, for more jobs | narrowed again |
| Give each job a shifted copy of the tile | a copy of 800 kB for each job and tile, which empties the cache | closed |
| **Subtract in the kernel** (`ShiftedProducts`) | 45 ns in a prototype | closed |

The kernel holds a strip of 40 shifts in registers beside its sums, so it takes two vectors at a time where the plain kernel takes four. A job and its perturbed run have
different shifts, so no subtraction can be shared. The three tests went, with `RunningSums.massOfBatchWeights`.

**What the gate had to change.** It also judges the unshifted sum, and counted a batch whose raw sum is not zero as holding a contributing row. The raw sum is now
the shifted one plus the shift times the weights, and for a sparse column that is rounding noise where it should be zero. Counting noise would have let a cell of
three rows pass rule 3. So a raw sum within 2^-40 of the shift times the weights' magnitudes is set to zero. `KernelAgreementTest.aBatchOfRawZerosIsNoHit` holds that.

**Options for the scale (R11).** A gathered column was multiplied by `1 / 49` in each row, which errs to one side. The report named one place. There were three:
columns bound beside a wider dataset, a wide narrow side, and any cell that fell back to the exact count.

- Computing such columns as written gives the script's bits, but takes three registers of the table's width for each job and thread. It stays for up to 16 columns, where it also keeps whole sums whole.
- A divisor beside the scale gives the script's bits for one division, and not for two.
- **Scaling the sum once** is what the stacked path already did. Only the scale's power of two is still applied in each row, which rounds nothing, and keeps overflow and underflow within a factor of two of the script's.

**Ranges.** Every standardized descent also paid one pass with ranges, at 125 µs a row, for a first turn whose coefficients are all zero. A product with exact zeros
is now exact if its columns come from linear steps that cannot meet a pole (`RangeCheck.rounded`). A first version forgot `-X %*% B`, where the minus binds to `X`.

**So that the next cliff shows.** A site counts the terms that it sums one by one and the rows that it checks with ranges (`SlowPaths`), and `test_slow_paths.py` fails if the mix or an example has many.
Both counts go by the table's rows, so that the metrics tell no cohort's size. Scores that are computed again are not counted, since that number could be one row.
The test at once found a style that we had missed: a loop that carries its scores and records its loss is checked in three early turns, because its recipe grows and so looks new.
