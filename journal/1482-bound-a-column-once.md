# Bound a column once

Component: scan. Status: current.

**Problem.** A check of ranges on a standardized score took all 360 columns through interval arithmetic, at 125 µs a row. [1480](1480-shift-each-cell-and-scale-once.md) spared the
descents that start from zero. Five such passes were left in the mix's 80 descents, and still had 12 to 15% of a lender's samples over 100 iterations. Any threshold on a fitted score pays one too.

| Option | |
|---|---|
| Check a carried loop only in its first turn, as others are | removes a check, and helps nothing else |
| A second interval arithmetic, in vectors | every rule written twice |
| One radius for each column, in place of the rows' own | one outlier would widen every row's range, and refuse scripts that complete today |
| **That, as a first try** | taken |

`ColumnBounds` works out, from the columns' statistics, how large each cell of a linear step can be and how far the broadcast ranges can move it. A wide product then becomes a leaf: the scan computes it at the
speed of a matrix product, and it gets one radius. The narrow steps after it go through the same range arithmetic as before.
Where 32 rows show a kink, a NaN or an undecided filter under those wider ranges, the fine recipe takes them. So no verdict changes, and only the time does.

**Gain.** The mix and the slow-path test now have no pass that takes a whole design row by row. The pass itself was not timed alone.

**Cost.** A pass in which every row is near a jump does both. Its time now tells whether some rows were near one, which its verdict nearly told already, and still not where.

**Left.** A design with a clamp, a fill or a column with gaps has no bound, so the `cleaned` mix still takes the slow pass. That is five passes for each of its descents.
A cure was designed and not built. Bound a column by its finite cells, and note that it may have others. Give `ifelse` on an exact condition, `min` and `max` the larger of their operands' bounds.
Then have the scan compute two more narrow leaves: each row's least distance from a clamp's bound, less the radii, and its sum, which shows a cell that is not finite. Either puts the rows in doubt.

**Tests.** `ColumnBoundsTest` holds the coarse range around the fine one on 1,000 random designs.
