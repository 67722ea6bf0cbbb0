# What a lender still pays

Component: benchmark. Status: superseded by [6002](6002-where-the-time-goes.md).

**Problem.** The lenders' 1,500 processor seconds had to come to about 750. **They do not.** This entry says where the rest is, and what did not move it.

All runs had four hyperthreads of a Zen 5 whose siblings were busy with other work. A loop of bare multiply-adds ran at 65 to 104 GFLOP/s, so only figures that were taken in turn compare well.

## A lender's time

With all 200 jobs, a lender of 21,000 rows took 33 s and one of 48,000 took 48 s, side by side. So about **21 s do not depend on the rows,** which is 300 s at 14 lenders.
That is 8 s of compiling, 5 s of the gate's first evidence and other setting up, 4 s of links, 1.5 s of collecting and 1 s of the log. One stepped descent cost a lender of 144,000 rows a third of its time.

A lender whose warm-up was half done used 7 to 10 s more. The path's kernels are the last to be compiled, and `bench` does not wait for the warm-up.

| Three equal lenders in one burst, each with its own flags | All | The optimizing compiler | The scan |
|---|---|---|---|
| 48,000 rows | 53.7 | 7.8 | 35.7 |
| All but the kernels optimized about 10 times later | 54.6 | 4.9 | 38.9 |
| About 100 times later | 55.9 | 3.6 | 40.8 |
| 21,000 rows | 32.6 | 5.9 | 18.1 |
| Streams and maps never inlined | 32.9 | 5.6 | 18.4 |
| That, and links, planning and the scheduler never optimized | 30.6 | 3.1 | 18.4 |

The last was not taken: it would slow a site for life to gain 2 s once. Half of the compiling is of code that was thrown away. The blocks are now kept out of their callers, which took the compiler from 7.2 s to 5.9 s, in separate runs.

## The path's kernels

I expected a fifth from these. Processor nanoseconds for each row and job through the evaluator, with both builds taking turns in one JVM:

| Old, then new | 1 point | 8 | 12 | 16 | 32 | A whole path |
|---|---|---|---|---|---|---|
| AVX-512 | 358, 381 | | 629, 741 | 783, 808 | 1,310, 1,217 | 3,190, 3,101 |
| AVX2 | | 820, 755 | | 1,260, 1,222 | | 5,549, 5,104 |
| The first form, AVX-512 | 298, 333 | 472, 501 | 537, 655 | 821, 737 | 1,362, 1,093 | 3,066, 3,026; with a momentum of 0.8, 7,087, 5,866 |
| The first form, AVX2 | 410, 438 | 739, 818 | 889, 1,038 | 1,202, 1,499 | | 5,593, 5,670 |

**Wide passes and high ranks gain, and narrow passes under AVX-512 lose.** The first form kept the design in strips of 48 columns, and its copy was a third slower.
The second copied unchanged columns plainly. That gained a fifth in a small loop, but on a real lender the copy went from 8.6 s to 10.6 s. It is the old loop again, **and the table was not timed again.**
With that plain copy still in, and with [1791](1791-spend-the-proofs-room.md), the paths of a lender of 144,000 rows took 54 s in place of 63 s, in one run each.
Runs that were not taken in turn had shown a gain of a third, which was the machine's load.

| Change | By itself |
|---|---|
| Blocks of 8 by 3 under AVX-512 | 80 to 85% of the bare loop's rate |
| No check of a skeleton at its own nodes | the rank over 300 of the check, by count |
| The mixing stores its sums, and does not add them to zeros | 190 ns to 155 |
| A sigmoid by Padé's approximant | a fifth of the sigmoids |
| Scores and residuals in the thread's own arrays | not timed |

**No gain.** Tiles of 128 or 64 rows. Aligned arrays, tried in C. No bounds checks. Copying a strip at a time. Outer products one vector wide, which lose to dot products. Two nested loops in the block, which halved its speed.

**Open.** Each job's copy of a row costs about 100 ns in each pass, as much as five points do. In C the gradient ran as fast straight from the panel, so a guess without the copy should save about a twentieth.
