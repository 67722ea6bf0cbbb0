# What is left in the scan

Component: scan. Status: current.

**Problem.** The copy of a tile takes a fifth of the machine, and the two product kernels two fifths. `0081` had blamed Java's lack of a
prefetch, from a loop in C on one core. Before asking a bank to review machine code, we wrote the whole tile in C: 32 jobs, 360 of 400
columns, on a lender's mapped table, with all 32 of the Xeon's processors.

| Tiles of 256 rows, ns a row and thread | Run 1 | Run 2 |
|---|---|---|
| The kernels alone, on a tile in the cache | 780 | 736 |
| Copied, as now | 1,324 | 1,191 |
| Read in place | 1,255 | 1,127 |
| In place, prefetching the next tile | 1,184 | 1,118 |
| In place, loading the next tile inside the loop | 1,301 | 1,289 |
| Copying the next tile inside the loop | 1,398 | 1,393 |

**So `0081` guessed wrong.** On a full machine even a real prefetch hides a fifth of the copy, or less. Nor is Java the limit: on a tile in
the cache its kernels take 340 and 312 ns a row for 32 jobs, and those in C 364 and 314. Reading in place would not apply either, since five
of the stand-in's columns have a pivot taken off as they are copied.

| Also tried | Seen |
|---|---|
| Whole rows, in four streams (`3f517c3`) | 290 ns a row against 400 in C on two quiet cores. In the burst, 8.79, 8.71 and 8.15 s of the lenders against 9.35, 8.55 and 8.56. **Removed.** |
| Tiles of 128 or 64 rows | 383, 367 and 406, 394 ms an iteration, against 391 and 368 |
| Huge pages for the table | Linux already gives them to a part of it. A copy in huge pages was no faster. |
| A quarter as many batches for the gate's certificate | about 3% of the lenders' time. Not taken: the certificate would prove less of heavy-tailed columns, and the twins' noise is sized from the same sums. |
| One mass for a job that shifts no column | kept; the profile's share for masses fell from 1.1% to 1.0% |

A block of one to four vectors costs 29, 33, 38 and 44 ns a row, since it waits for the second cache. Blocks of five and six would save
about 3% of the burst on AVX-512, by that count, for 200 more lines of unrolled code. They were not built.

## A round trip less for CG

A cached CG job missed its ten round trips in the worst case, with 10.4. It opened, asked for X'y, asked for X'X, and then had its
blocks verified (`0106`). A check that goes with X'X now covers the answers before it too. The site then cannot skip that check for a
table that it has verified before, and `RotTest` holds it to that. Plain CG takes three round trips in place of four. The median fell from 7.6 round trips' time to 6.9, but
the worst only to 10.2, so that target is still missed. In a trace the slowest was the first job with a carried residual, which builds one more table.
