# Where the time goes

Component: benchmark. Status: superseded by [6002](6002-where-the-time-goes.md).

**The question.** Does the tape's burst now end at sites that admit only approved scripts, and what limits it, at 420,000 rows and at the stand-in's 2.1 million?
It needs 32 cores that do nothing else.

**The answer.** No site runs out of heap any more, and no answer is wrong. PCA and the descents end. **Conjugate gradient did not end in the time allowed, in any run.**

Each run is `bin/larkspur bench --book tape --approved`, with all nodes on one AMD EPYC of 32 virtual cores that multiplies at 590 to 750 Gflop/s. 2.1 billion rows were not run: the stand-in has a thousandth.
The code had the heaps' fix ([5600](5600-what-filled-the-sites-heaps.md)) and the three slow paths' ([5001](5001-carry-the-product-with-the-residual.md) to 5003). The release before failed all 200 jobs, and was not run again.

| | 420,000 rows, seed 70111 | 420,000, seed 70132 | 2.1 million, seed 70112 |
|---|---|---|---|
| Stopped after, s | 700 | 461 | 2,500 |
| Completed, of 200 | 165 | 161 | 147 |
| Still running; refused | 35; 0 | 26; 13 | 53; 0 |
| **The limit,** s | 7 for arithmetic, 36 for round trips | the same | 32, and 36 |
| The pooled batch, s | 134 | 138 | 489 |
| PCA: half, 90% and the last of the lenders done, s | 261, 291, 306 | 166, 201, 207 | 845, 1,108, 1,304 |
| Descents | 355, 355, 356 | 293, 293, 294 | 79 jobs by 1,346; one was stepped |
| Conjugate gradient | cut off | cut off | cut off |
| The median job, s; the slowest 1% | 319; unfinished | 272; unfinished | 1,076; unfinished |
| The lenders' CPU, µs a row, until then | 40,000 | 28,000 | 28,400 |
| Most passes of a job | 222 | 42 | 406 |
| Worst error | 9.3e-11 | 7.3e-11 | 6.8e-11 |

The pooled batch shared its cores by 12% and 6% in the first and last run, so those two times are too high. A fourth run, of seed 70131, was ended during its audit and printed nothing.

**The limit** is 11.5 Mflop a row, for shared tables, guesses and paths, at 748 Gflop/s. While a site withholds a cell, a solver of 450 iterations also needs as many round trips of 80 ms.

## What the machines did

Each node's threads were looked at once a second. "Computing" includes waiting for a core, and "sending" is bytes over the link's rate. As the runs were cut off, this covers nearly all of each.

| 420,000 rows / 2.1 million | Computing | On disk | Waiting | Sending | Cores used |
|---|---|---|---|---|---|
| The largest lender | 96 / 99% | 0 | 4 / 1% | 1 / 0% | 3.7 / 4.9 |
| The eighth | 94 / 90% | 0 | 6 / 10% | 1 / 0% | 1.5 / 1.2 |
| The smallest | 86 / 67% | 1% | 13 / 32% | 1 / 0% | 0.8 / 0.4 |
| The leader | 68 / 42% | 1% | 30 / 56% | not measured | 1.5 / 0.5 |

Between 25 and 31 of the 32 cores were busy throughout. Those who waited had no step to work on, which means that the larger lenders had not answered. **The machines are busy, so each needs less to do.**

## Why the last were last

They had more work, and met no fault.

1. **Every one of the 80 solvers asks the sites in each iteration,** since among 14 lenders some site always withholds a cell. In the first run they made 40,340 round trips, against 1,444 for all other jobs, and a trip took 1.6 s under that load.
   A test on one lender had hidden this: there a quarter of them stayed at the centre. At a small lender `KeptProduct.audit` and `ProductCoefficients.valueOn` were the hottest methods of ours, and they do not shrink with the rows.
2. **Some solvers read the rows in those iterations.** After 1,400 s of the large run, 40% of the largest lender's samples were in `DerivedPanel`, and 47% in stacked products, with 1% in building tables.
   The likely cause, from reading only: `ComputedGrams` has room for 400 tables, and 80 solvers with three to nine runs each want up to 720. A product without room takes a pass.
3. **One descent was stepped** at 2.1 million rows, since its proof was too wide. Which one, and why, was not examined.
4. **Thirteen jobs were refused** on one seed. The one message that was kept names a column that repeats an earlier one's values or gaps at the smallest lender, which the benchmark's screen had not foreseen ([5602](5602-what-the-benchmarks-analysts-leave-out.md)).

Even without those, PCA and the descents take 1.5 to 2.7 times the pooled batch. That is the work which [prepared columns](5004-the-prepared-column.md) are to share.

## The dense burst, before and after

420,000 rows, seed 70121, any script admitted, in turn with the release before. The host was contended in the first two pairs.

| | Before | After |
|---|---|---|
| p99, s | 48.5, 42.3, 29.8 | 45.6, 52.0, 32.8 |
| The lenders' CPU, s | 822, 796, 596 | 820, 858, 664 |
| Passes over the largest lender | 80, 96, 99 | 91, 112, 106 |

The medians differ by less than the runs do. But the quiet pair is 10% slower, and there are more passes in all three. The first suspect is that steps now pay for their tables, so that fewer jobs build theirs together.

## The fuzzer

Two fresh runs of 5,000 scripts, from the seeds 8,420,000 and 9,530,000, gave no wrong answer. They refused 77 of 3,977 and 56 of 4,003 stable scripts, where the release before refuses 76 and 56 of the same.
