# Where the time goes

Component: benchmark. Status: record.

**The question.** What did [one sum for all runs](7201-one-sum-for-all-runs.md), [shared summaries](7301-sums-from-shared-summaries.md) and [judging a shape once](7402-a-shape-is-judged-once.md) gain together on the tape's burst, and do solvers fall back more often?

**The answer.** In the one pair of runs, the p99 fell by 14% and the lenders' CPU by 23%. The solvers make as many round trips as before. At 2.1 million rows the p99 is 426 s, or 1.7 times the pooled batch, against an aim of a half.

## Every run of the burst

Each is `bin/larkspur bench --rows N --seed S`, on a quiet AMD EPYC of 32 virtual cores with AVX2, which multiplies at 727 Gflop/s. The first three ran on one machine, in that order.

| | 2.1 million rows | 420,000, new | 420,000, old | 420,000, profiled |
|---|---|---|---|---|
| Commit, seed | `46e00e1b`, 94201 | `46e00e1b`, 94202 | `290d2177`, 94202 | `7b278258`, 94101 |
| Completed and right, of 200 | 200 | 200 | 200 | 200 |
| The worst error | 1.1e-10 | 4.7e-11 | 4.7e-11 | 5.4e-11 |
| **The limit,** s: the longest solver's round trips | 62 | 65 | 65 | 65 |
| The pooled batch, s | 254 | not valid | not valid | 58 |
| PCA: median and last, s | 100, 206 | 49, 76 | 41, 101 | 50, 79 |
| Descents | 345, 365 | 124, 132 | 160, 168 | 124, 136 |
| Conjugate gradient | 340, 429 | 147, 226 | 187, 261 | 154, 231 |
| **Median and p99,** s | 332, **426** | 126, **219** | 163, **254** | 127, **220** |
| The lenders' CPU, µs a row | 4,700 | 9,900 | 13,000 | 10,300 |
| CPU seconds: the largest lender, the smallest, the leader | 1,798, 261, 595 | 582, 168, 589 | 741, 222, 582 | 581, 190, 597 |
| Solvers' round trips: all, the median, the most | 22,442, 167, 774 | 23,376, 185, 810 | 23,467, 181, 813 | 22,990, 192, 807 |
| Most passes of a job | 22 | 25 | 30 | 31 |
| Busy cores in the last four tenths of the time | 29, 30, 22, 9 | 22, 17, 9, 3 | 26, 20, 14, 4 | 22, 16, 10, 4 |

- **A fifth run gave no figures.** Seed 94204, at 420,000 rows on `46e00e1b`, was stopped for lack of time about 230 s into its burst, before any answer was checked. The largest lender had used 581 CPU seconds.
- **One pair is not the three that a comparison needs.** A run takes 8.5 minutes with its set-up, and there was no time for more. The two runs of new code agree within 4% in p99 and CPU.
- **The gain is less than [6002](6002-where-the-time-goes.md) would suggest.** Its runs took 276 to 302 s, with a profiler and on other seeds, but the old code took 254 s here. The fall from 545 s to 426 s is also across seeds and commits.
- For seeds 94201 and 94202, the data, the jobs and the pooled batch were prepared beforehand on the same machine, and read with `--skip-pooled`. Every answer was checked. The old engine ran under the new benchmark, so it met the same jobs.
- The pooled batch of 94202 took 81 s, while other preparations took 29% of the cores. No ratio is taken from it.

At 420,000 rows, a line through the smallest and the largest lender gives **150 CPU seconds for each lender, whatever its rows**. It is 200 for the old code. So half of the lenders' time there is still fixed.
Between the two sizes, a further row costs the largest lender 3,000 µs, which projects to 26 hours for 504 million rows on 16 cores. That is one commit, but two seeds, whose jobs keep 290 and 308 columns on average.

## What the time is

These are shares of the flight recorder's samples, by the classes on the stack, so some overlap. That commit does not yet share X'y between perturbed runs.

| Node | Share | What |
|---|---|---|
| The largest lender | 30% | prepared tables |
| | 25% | the descents' paths |
| | 18% | computing derived columns, partly within those |
| | 14% | `Lanes.load`, the largest single method. `BatchProducts.keepOrder` has 7% |
| | 12% | solvers' kept products |
| | 4% | the kernel of X'X |
| The smallest | 29% | solvers' kept products, with 13% for their samples' audits |
| | 18% | the part rule. It was 24 to 27% |
| | 13% | the link |
| The leader | 57% | the accuracy check |
| | 13% | the links |
| | 8% | exact sums of the sites' answers |

Outside the samples, the leader's collector took 116 CPU seconds, and each of the two lenders' optimizing compiler 35 to 40. Those count from the process's start.

## 1,000 analysts

One run of `--book dense --rows 250000 --jobs 1000 --means`, seed 94102, of `8fc8ce86`, with the default heap.

| | |
|---|---|
| Completed and right | 1,000, the worst off by 1.1e-10, and all 135 means |
| Median and p99, s | 91 and 135. They were 90 and 138 without means |
| Every job accepted within, s | **53.5, against an aim of 5.** It was 49 |
| A mean's wait: median, 90% and longest, s | **5.7, 20 and 29** |
| Every tenth mean's wait, s | 12, 12, 21, 25, 15, 4.8, 6.3, 12, 5.7, 1.2, 2.5, 1.3, 1.2, 0.6 |
| CPU seconds: the leader, all lenders | 1,549 and 1,870 |
| Suspensions | 308 |

So the 0.4 s of [7702](7702-short-jobs-go-first.md), where the other scripts were only explained, does not hold once they run. Where a mean waits was not examined. The code before that change was not run.

## 100 lenders: still no figure

No cluster of 100 sites was started, and the cause each time was the preparation.

| Rows, jobs | What happened |
|---|---|
| 300,000, 400,000, 500,000, 650,000 and 800,000; 1,000 | The benchmark refused: some lender has under 50 defaults in a cohort. At the safest lenders only 0.6% of the rows are defaults of the smallest cohort |
| 1.3 million; 1,000 | Not refused, but the preparation was cut off at 8 minutes. The pooled batch takes 90 s on 250,000 rows |
| 1.4 million; 200 | The preparation shared the cores with two others, and was cut off at 4 minutes while it wrote the lenders' files. `cluster up` then refused an empty one |

Allow 1.4 million rows, and a quarter of an hour before the cluster starts.

## The next steps, by gain

The gains are estimates from the shares above.

1. **Take the solvers off the wire.** On the tape 79 of 80 make over 50 round trips, and on dense columns none makes over 5. They are 95% of all round trips, 29% of the smallest lender, and probably most of the leader's checks.
   They end 94 s after the last descent at 420,000 rows, and 64 s at 2.1 million. Sparing the longest their repeats, which 6002 took for three runs, would be the first part.
2. **Prepared tables and the descents' paths,** which are over half of the largest lender, and decide the projection. Begin with `Lanes.load` and `BatchProducts.keepOrder`, a fifth of its samples. Profile at 2.1 million rows first, which was not done.
3. **The part rule,** still 18% of the smallest lender.
4. **The leader's garbage,** a sixth of its CPU.
5. **Accept a job before planning it,** and find where a mean waits. That does not move the p99, but it is the largest miss against an aim for 1,000 analysts.
