# Where the time goes, now that the burst ends

Component: benchmark. Status: superseded by [7940](7940-where-the-time-goes.md).

**The question.** With prepared columns, shared tables, one table for all of a job's runs and certified groups, does the tape's burst end at sites that admit only approved scripts, and what limits it?

**The answer.** It ends, and every answer that was checked is right. At 420,000 rows it takes about five times the [new pooled batch](6000-a-harder-yardstick.md), and at 2.1 million twice, against an aim of a half. The cores are full for the first three quarters, and solvers on logarithms come last.

Each run is `bin/larkspur bench --rows 420000 --book tape --approved`, with each job's own caps, on one AMD EPYC of 32 virtual cores that multiplies at 650 to 740 Gflop/s. Flight recording was on at one to four nodes.
The code before ([5006](5006-where-the-time-goes.md)) never ended this load, and was not run again. The first pair of runs lacks the [proof's margin](6303-room-in-a-descents-proof.md).

| Seed | 81102 | 81103 | 81202 | 81203 |
|---|---|---|---|---|
| Completed and right, of 200 | 200 | 200 | 200 | 200 |
| **The limit,** s: arithmetic; the longest solver's round trips | 7; 61 | 7; 58 | 7; 74 | 7; 62 |
| The pooled batch, s | 57 | 57 | 56 | 56 |
| PCA: median and last, s | 47, 112 | 48, 130 | 57, 116 | 78, 157 |
| Descents | 165, 290 | 182, 191 | 177, 185 | 222, 230 |
| Conjugate gradient | 201, 281 | 190, 408 | 207, 291 | 225, 306 |
| **p99,** s | 280 | 276 | 276 | 302 |
| The lenders' CPU, µs a row | 15,500 | 14,400 | 14,400 | 14,800 |
| CPU seconds: the largest lender, the smallest, the leader | 991, 243, 581 | 990, 239, 561 | 881, 277, 591 | 980, 243, 639 |
| Solvers' round trips | 22,700 | 24,600 | 21,100 | 22,100 |
| Most passes of a job | 625 | 32 | 224 | 32 |

Two more runs gave no figures. In 81101 the benchmark failed as it wrote them, after its jobs had ended in 271 s. 81201 met a contended host, and was stopped just after its jobs had ended, with at most 23 passes.
In 81103 the longest solver made 2,161 round trips, which I take for three runs of about 720.

## At the stand-in's size

One run at 2.1 million rows, seed 81301, of `a7604cf5`, without a profiler. That commit also keeps twelve panels of curves, and has no run at 420,000 rows.

| | |
|---|---|
| Completed and right | 200 of 200, the worst off by 7e-11 |
| **The limit,** s | 35 for arithmetic, and 68 for the longest solver's round trips |
| The pooled batch, s | 261 |
| Median and last, s | PCA 171, 279; descents 487, 503; conjugate gradient 368, 568 |
| **p99,** s | 545, or 2.1 times the pooled batch |
| The lenders' CPU, µs a row | 6,800. It was 28,400 when the burst was cut off at 147 jobs |
| CPU seconds: the largest lender, the smallest, the leader | 2,542, 395, 615 |
| Most passes of a job | 28 |

Between 28 and 31 cores were busy for eight tenths of the time. Against the smaller runs, a further row costs the largest lender about 4,000 µs, which projects to 35 hours at full size. That compares two commits, and is no measurement of one.

## What the time is

The smallest lender has 4,200 rows and takes a quarter of what the largest takes for 100,800. At 420,000 rows, a line through the two gives **about 220 CPU seconds for each lender, whatever its rows, and 7,300 µs for each row.** So half of the lenders' time here is fixed.

| Node | Share of its samples | What |
|---|---|---|
| The largest lender | 39% | plain sums of prepared columns: each job's means and deviations, two thirds of them for its perturbed runs |
| | 24%, partly within that | computing curves, half of it the noise of perturbed logarithms |
| | 14% | the descents' paths, with their packing |
| | 4% | X'X |
| The smallest | 24 to 27% | the part rule, about 0.3 s for each job. Most is spent on reading recipes column by column |
| | 21 to 23% | judging kept products |
| | 10% | taking a step off the link |
| The leader | 52% | the accuracy check's runs, five for each solver |

**Tables are no longer the cost.** The next steps, by gain:

1. Take means and deviations, and their perturbed twins, from the shared table, as the design had it. That also takes most of a descent's 13 to 23 passes.
2. Judge a design once for all jobs that share its curves, and not once for each job.
3. Ask only the sites that withhold a cell. Keep a solver from reading rows when its sample cannot clear a product: that is the likely cause of the 224 passes, at the smallest lender. It was not examined.
4. A solver with a small penalty that the shared table cannot vouch for repeats all its round trips. That sets the longest wait.

## The fuzzer

Two fresh runs of 5,000 scripts on the final code, from the seeds 11,420,000 and 12,530,000, gave no wrong answer. They refused 50 of 4,047 and 72 of 3,920 stable scripts.
The release before was not run on these seeds. On two others it refused 132 of 7,980.
