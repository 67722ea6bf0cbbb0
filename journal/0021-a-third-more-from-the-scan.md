# A third more from the scan

Component: scan. Status: current.

**Problem.** In the first full burst the lenders took 4,764 processor seconds. `0015` had tuned for the wrong mix: the
burst's cohorts hold 78% of the rows on average, not 50%, and its jobs use 300 to 360 neighbouring columns of 400.
`ScanBenchmark` now does the same. It counts 4 flops for each of the 400 cells of a cohort's row, as the pooled batch does.

The first guess was that two threads shared each core, and that the kernels were near the limit. A loop of nothing but
multiply-adds ran at 80 GFLOP/s on each of 24 threads, so they were not. The machine was busy throughout: only
figures on one line compare, and all are GFLOP a processor second.

| Change | Before | After |
|---|---|---|
| Skip the columns that no job of a block uses; blocks of 1 to 4 both ways; registers reused in place; weights in aligned rows | 27.5 | 28.3 |
| The loop over columns starts at 0, and a block's weights are interleaved behind one address (`ec62cd2`; not side by side) | 30 | 37 |
| Copy only the columns in use | 32.6 | 34.3 |
| Cohorts of 1 to 3 jobs share a sweep over the union of their rows (`01b153a`): 40 jobs in 20 cohorts | 27.5 | 29.1 |
| The same, every job with a cohort of its own | 15.4 | 19.2 |

**The first line should have been the gain.** Its 4 by 4 block took 14 to 17 µs on a tile where a prototype took 6.
With a start that it could not see, the compiler made a far slower loop; from 0 it took 7.8 µs, and with one address for
the weights 6.0. Time a kernel in place, and not only as a prototype. `0022` corrects a fault in this round.

**What failed.**
- Copying 16 rows at once, to keep more streams from memory open (`a5f6fa2`). Alone it took 325 ns a row against 413.
  In the scan it gave 31.5 against 34.3 for a plain copy of each row.
- Touching the next tile between kernel calls, since Java has no prefetch instruction: 29 to 30 against 33, for every
  line, every second and every fourth.
- Blocks of 5, 6 and 8 jobs. As prototypes they ran at 72 to 73, and so did 4.
- Tiles of 128 rows: no different.

**What is left**, with 55 riders: the products take 53%, at about 60 GFLOP/s; the copy 21%, which is one core's pace
from memory; element-wise work and gathers about 10%; the gate about 4%. The copy is paid for each pass, so the next
gain is in fewer passes with more riders (`0019`), and not in the kernels.
