# Fills and clamps are bounded once

Component: scan. Status: current.

**Problem.** `bench --mix cleaned` gave no figure. On one lender of 48,000 rows with 50 jobs, 175 of 266 processor seconds went on checks of ranges, at 69 µs a row, and 12 jobs had ended after 100 s.
A design with gaps or clamps had no bound for its columns.

| Option | |
|---|---|
| Interval arithmetic in vectors | every rule written twice, and still a pass for each check |
| Narrow leaves for each row's distance from a bound | about 1.5 µs a row for each check, by the cost of a derived table |
| **Bound the columns under premises, and search the table for breaches once** | taken |

`ColumnBounds` now bounds a column by its finite cells, and a fill or a clamp by the larger of its sides. A NaN is one in every engine, and has no kink. What could break such a bound is an infinity, or a cell near a clamp's bound.
Each is an expression, which `DoubtfulBlocks` evaluates on all rows and remembers for the version. Nearness is at least 2^-40 of the column's size, so jobs whose measured ranges differ still share one search.
Only the blocks that it finds go cell by cell. A check whose operands are all bounded takes no pass at all.

The square of a centred cell has a kink wherever the cell is mere rounding. That is at most about 2,300 squared radii, and is passed over if all the rows together stay under 1/256 of the allowance.

**Gain.** The checks took 1.0 s, and no row went cell by cell. After 100 s, 49 jobs had ended. One run each.

**Cost.** A column that ties with a bound in every block, such as imputed whole numbers under a whole cap, is as slow as before. A check's time can tell of a tie outside its cohort.

**Left in that mix.** Two of 20 descents were stepped, since their proofs would be too wide, and took half of the lender's time. Next came X'X, at 22 s.

**`unshared`** showed no cliff at the site on the same scale: 50 jobs took 27 s, of which X'X and its audits took 6.
