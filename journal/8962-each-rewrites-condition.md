# Each rewrite's full condition

Component: planner. Status: current.

The manual now gives only the main conditions ([8960](8960-the-analysts-pages-shortened.md)). These are the thresholds that it had.


- The *safe range* is zero and the magnitudes from 2^-200 to 2^200. Five such factors can be multiplied in any order.
- A *premise* is a condition on the rows, which the sites confirm by a count. If it is false, or the count is refused, the job starts again without the rewrite.

## In the language

These define what an operator means, also under `run --pooled`.

| Shortcut | Condition | Otherwise |
|---|---|---|
| `aggregate` and `table` as a product with 0/1 indicators | The product is finite | Each group is summed apart. Across two sites' columns it is refused |
| `svd` of rows, and least squares, through X'X | The squares stay in range, and the squared condition number leaves enough digits | `NUMERICALLY_UNSTABLE` |
| `prod` over rows as a sum of logarithms | No order of the rows overflows or underflows, or all end in the same zero or infinity | `NUMERICALLY_UNSTABLE` |
| `rowSums(X * w)` as `X %*% t(w)` | The aggregate does not use both, except to take their greatest difference | Each is computed as written |

These always apply:

- `var`, `sd`, `cov`, `cor` and `scale` take two passes, and `det` keeps exponents apart.
- A product with a diagonal or selection matrix is a scaling, so its zeros multiply nothing.
- A constant matrix is one repeated row, and `w %*% matrix(1, 1, k)` is a broadcast.
- `(A %*% t(B)) %*% C` is `A %*% (t(B) %*% C)`, since an n x n matrix cannot exist.

## In the planner

| Rewrite | Condition | Otherwise |
|---|---|---|
| `PushFilter`: 0/1 weights become a row filter | The skipped rows are finite (premise), and the filter is no column of a score that is compared | As written |
| `FuseProducts`: a sum of products with X becomes one product | X has several columns, with cells that are zero or between 2^-400 and 2^200 (premise). The coefficients are in the safe range, and have not cancelled or shrunk far. Only zeros are added between the products. Nothing divides by a zero whose sign could change | As written |
| | The result's drift, times the most that a coefficient has shrunk, is within the tolerance | The job starts again without fusing |
| `CarriedProducts`: `t(X) %*% r` is updated as a loop updates `r` | The update follows from the same tables, and the last answer is above the rounding of the largest so far | It is computed anew from the tables |
| `SplitTerms`: a sum across sites is taken term by term | At most one term is not finite, large terms do not cancel exactly beside small ones, and no term is added and subtracted again | Refused |
| A [masked product](../docs/partners.md#the-protocol) in fixed point | Both columns are finite on the selected rows, with norms between about 2^-440 and 2^560 | Refused |
| `ScaleEachPart`, `SeparateSites`, `KeptValueTracker`, `Conjuncts` | None: each cell goes through the same operations | |

`HoistGram` computes a linear aggregate from a table of moments, such as X'X, with no further pass over the rows. The table may stay at the sites.
If one of these conditions fails, the aggregate is computed from the rows, or is refused if it spans two sites' columns.

- The coefficients stay in the safe range, and no operation subtracts what another added. A fit across sites may cancel and shrink them within 2^±700, but may not subtract an offset that dwarfs them (`LinearForms`).
- No constant factor is outside the safe range, unless a premise keeps every order of the factors in range.
- A weight has at most two factors besides masks, or each is at most 2^128 (premise). Across sites, a weight has one factor and a product two, or each is at most 2^200 (premise).
- Each cell that is used is between 2^-600 and 2^600 and not tiny beside a huge column, or is a zero that cannot hide an underflow (`MomentTable`, with a premise if in doubt).
- The result is finite and not nearly subnormal, and a sum of squares keeps 1e-5 of its terms (`Bilinear`).
- No column of an operand cancels at the *pivots*, the values about which the table is centred (`GramTable`).
- In `t(Z) %*% (w * y)` with only `y` at another site, `w` and `y` are in the safe range, and `Z` has no nonzero cell below 2^-800 (premise).
- A block that is filled in from the rows or a site's X'X has no tiny cell, and has either columns of at most 2^200 (premise) or only masks as weights (`Patch`).

Where coefficients, columns or terms cancel in other ways, the rewrite stays, and the accuracy check adds errors in proportion to what cancelled (`RowSizes`, `BalancedCells`, `ExactZeros`).

## At a site

A site tests these conditions on its own data. Unless the table says otherwise, it falls back on the script's order of operations.

| Shortcut | Condition |
|---|---|
| Several shifts and scales as one (`ColumnView`) | The shift precedes any rounding, no column is scaled down and then up, and scaled columns are in the safe range. If further operations follow, it gives the same bits |
| Shifts folded into a score's coefficients (`FoldedProduct`) | The row's score keeps 2^-10 of the largest shift and, if scaled, is at least 2^-600. The coefficients are within 2^±400 |
| Any shift, scale or pivot folded into a score (`ExactScores`) | The score reaches no threshold, filter, extreme or kept value, and its coefficients are not whole points |
| A shift in a sum over rows (`ShiftedProducts`) | It is subtracted from each cell, and the column's largest cell is within 2^±500 |
| Factors merged into a table's weight (`TableConsumer`) | No cell beyond 2^200 meets a weight below 2^-200 |
| Centring a table on pivots (`Pivots`) | They lie within 16 standard deviations of the mean, and moving to the released pivots cancels few digits. Otherwise better pivots are used |
| An X'X from a [shared table](../docs/architecture.md#shared-tables) (`CorrectedTable`) | The job's cells are finite and under 2^200, and its corrections cancel few digits |
| A product from a kept X'X (`KeptProduct`) | Both sides meet the condition of `ColumnView`, or only select and shift one computed matrix's columns. The table is in range, and the result is finite and keeps 1e-5 of its terms, also when standardized |
| Scaling over 16 columns after their sum; centring in `PanelLayout`; vectorized `exp`, `log`, `sin`, `cos` and `tanh` | None: they change only the rounding |

