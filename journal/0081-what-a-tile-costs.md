# What a tile costs besides its arithmetic

Component: scan. Status: current.

**Problem.** At the largest lender the two product kernels had half of the profile, and the copy an eighth. A third was
spread over the code between them. Its samples sat on loads of object headers, at about 40 ns each: a tile had pushed every
rider's objects out of the cache.

The Xeon's 32 processors are hyperthreads. A loop of multiply-adds ran at 69 to 76 GFLOP/s on eight of them, and at 37 to 76 on
all. Other work shared the machine throughout, and the same code varied twofold in an hour. Only figures on one line compare.

## Lanes state their work once

A lane used to be asked three times a tile, through a dozen objects. It now states a `Routine`, which the thread keeps for as
long as the same riders are aboard. The riders of a cohort share one gather of their label.

**It gained much less than it first seemed to.** A real lender's iteration fell from 4.0 to 1.9 processor seconds. But huge
pages (`0090`) had come in at the same time, and the machine had grown quieter. Side by side, with huge pages for both, 40 jobs
in 20 cohorts, in GFLOP a processor second:

| | Old | New |
|---|---|---|
| As first built (`e42df02`) | 31.6 | 30.5 |
| The same, every job with its own cohort | 22.7 | 20.7 |
| Finally (`4f1524a`), in milliseconds a step | 11.0 | 10.9 |

So the misses had been mostly in the address cache. The new loop is level with the old, and stays because a lane has one method
in place of three. It turned up these:
- **The sums of all cohorts in one sweep over each band of the tile** gave 6% in a prototype, and lost in the scan. A stack of
  one has five sums, too few to keep two multipliers busy wherever its rows lie. Short stacks are pooled again.
- **The four by four block spilled its sums** after a change that did not touch it: 3.2 ms a step against 2.1. The compiler had
  unrolled the loop. Reducing every sum before the first store did not help. A loop that ends on `!=` is not unrolled.
- **One masked offset in place of five bounds checks** changed nothing on an idle Xeon. On the EPYC with all 32 threads busy,
  X'r took 1,427 ns a row against 1,784.

## The copy cannot be hidden

It is now a quarter of the scan on the Xeon: one core reads 8 to 10 GB/s. A loop in C shows what could be had. With 64
multiply-adds for each cache line, a row costs 524 ns alone, 646 if the next lines are loaded meanwhile, and 529 if they are
prefetched. Java has no prefetch. In a prototype with 42 jobs, in ns a row:

| | Copied | Read in place |
|---|---|---|
| Plain | 1,136 | 1,084 |
| The next tile is loaded inside the inner loop | 1,151 | 1,071 |

Loading it between calls of the kernel was worse than not at all, as in `0021`. Reading in place was then built (`56938a0`). It gave
33.1 against 32.1 on the Xeon, 18.8 against 20.1 there with AVX2, and no difference on the EPYC. It also serves only tables with no
gaps and no large means. **It was removed.** A few bytes of machine code for a prefetch were not tried: a bank should not have to
review them.

## The EPYC is near its limit

Seven shapes of block for each product were timed there with all threads busy. None beat the present ones (2 rows by 4 jobs at 1,189 ns a row,
2 vectors by 4 jobs at 1,427) on a tile of 64 rows. Tiles of 64, 128 and 256 rows were level. The kernels are 65% of that scan.

## Not built

- *Single precision for the change since an anchor.* It needs a kept score for each job, four times the largest lender's budget,
  and its rounding of the coefficients is common to all rows, so it would use up the tolerance.
- *Skipping passes by extrapolating the gradient.* On paper it reaches 1e-12 only after half the iterations, and then saves every
  second pass. It would return values that no site computed.
