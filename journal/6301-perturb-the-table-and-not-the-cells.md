# Perturb the table, and not the cells

Component: accuracy. Status: current.

**The problem.** Each perturbed run moved a fill or a logarithm, and so had every site build, audit and keep another X'X. A trace of the tape's jobs showed three to nine tables for each, in two separate passes.

| Option | |
|---|---|
| A fill as the coefficient of a gap indicator | Exact, but the centre would need the indicators' table, which releases more, is often withheld, and is in no approval |
| R'E + E'R, with R'R the table | The design's choice. It needs the whole table at the centre. **On the tape, sites withhold whole columns:** 1 to 26 of 300 at each of three lenders, with their sums and squares |
| Errors within the columns' span, (I + C)'T(I + C) | It needs no table, but never reaches a weak direction, where errors count most |
| **A share of each cell's bound, with the signs of a Hadamard matrix** | Chosen. It needs only each column's norm, and multiplies a vector in d log d steps |

A solver's errors must be one fixed symmetric matrix, or it stalls. Stored, that is 1.3 MB for each run. The norms of withheld columns come from the sums of squares behind the script's deviations.

**The share.** With the whole bound, the estimate of a ridge on logarithms with a penalty of 2e-5 rose from 8e-11 to 7e-10, too near the tolerance. An eighth gives 9e-11.
The bound is met only by an error that is parallel to another column, as in a flag's logarithm. There an eighth of two to four places, under the margin of 30, still covers seven places, and libraries err by under one.
Random signs add up more slowly than copies of one column do, so all cells also grow together by the mean relative error.

**It refuses nothing.** Whatever it does not vouch for is checked again with perturbed cells. The price is a second draw for a script at the edge of the tolerance.

**Narrow sums still have perturbed cells.** A mean comes before any norm is known, and nothing tells the norm of a label.

## What went wrong first

- Norms were taken about the table's pivots. Where a pivot is zero that made the errors of a column far from zero thousands of times too large. They are now about the means.
- A column whose square is withheld got no errors in its other cells. Today's gate withholds all of them, but nothing promises that, so such a run now gets its own table.

## What it gains alone

Three lenders of the tape with 54,600 rows, seed 61017, one job at a time. The round trips are in [6302](6302-one-trip-for-each-iteration.md).

| Job | Tables before | After | Passes before | After |
|---|---|---|---|---|
| PCA on logarithms | up to 6 | 1 | 8 | 3 |
| PCA with mean fills | up to 6 | 1 | 5 | 2 |
| CG on logarithms | up to 9 | 1 | 15 | 7 |
| CG with mean fills, carried | up to 9 | 1 | 23 | 10 |

**Tests.** `OneTableTest`, `TableErrorsTest`, and the fuzzer's new family `designs`, since `scripts` seldom draws 17 columns.
