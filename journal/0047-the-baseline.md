# The baseline

Component: benchmark. Status: record.

**Problem.** A gain needs a fixed point to be measured from. Ours is `eba2b3b`, tagged `baseline`.

**Its first full run** was the stand-in: 2,100,000 rows, 200 jobs, 300 iterations. No job failed, no answer was wrong
(worst error 1.9e-12), and every boundary log passed its audit. It made 523 passes over the largest lender, and the sites
sent 1,447 MB and received 1,373 MB.

Its times are not valid. It printed a p99 of 291.8 s, a pooled batch of 620.7 s and a ratio of 0.47. But the machine was
crowded: other processes took 3,879 CPU seconds during the burst, and a large product ran at 297 Gflop/s. The benchmark
still called that yardstick valid. It now also measures what other processes take from the pooled batch.

**On a quiet machine** (32 cores, AMD EPYC) we timed a reduced burst, with half the rows and a fifth of the iterations.
It is not the stand-in, and its ratios do not say whether the target of `0001` is met.

    bin/larkspur bench --rows 1050000 --iterations 60 --data FOLDER --skip-pooled

| | `eba2b3b`, three runs | `7bf1894`, three runs | medians, later over earlier |
|---|---|---|---|
| p99 wait, s | 72.8, 67.0, 64.8 | 47.0, 47.3, 45.3 | 0.70 |
| longest wait, s | 73.0, 71.9, 64.8 | 47.1, 47.5, 45.3 | 0.66 |
| median wait, s | 30.0, 24.9, 23.5 | 19.3, 21.3, 20.7 | 0.83 |
| p99 of CG and PCA, s | 68.4, 71.7, 24.0 | 19.5, 21.7, 20.9 | 0.31 |
| pooled batch, s (timed once) | 40.6 | 41.6 | |
| p99 over the pooled batch | 1.80, 1.65, 1.60 | 1.13, 1.14, 1.09 | 0.68 |
| lenders' CPU, s | 1743, 1728, 1655 | 1121, 1124, 1068 | 0.65 |
| coordinators' CPU, s | 275, 185, 163 | 151, 164, 169 | 0.89 |
| passes over the largest lender | 126, 177, 139 | 140, 137, 158 | 1.01 |
| MB from the sites | 439, 470, 431 | 399, 400, 400 | 0.91 |

No job failed and no answer was wrong in any of the six runs. The coordinators' gain is inside the baseline's range. In
every run of the baseline, some CG job waited 58 s or more. In `7bf1894` none waited over 21 s.

**What went wrong.** The two commits were to alternate on one machine, and they did. But they shared a data folder, and
`7bf1894` could not read the pooled batch that the baseline had kept there. It crashed after each audit, before printing
its waits. Its column therefore comes from a second machine of the same kind, where the pooled batch took 2% longer.
From the first machine only the time of the whole command survives, with the cluster's start and the audit in it:
87.4, 81.4 and 80.4 s, against the baseline's 101.6 and 92.3 s. (The baseline's first run, 199.6 s, also made the data
and the pooled batch.) Give each commit a data folder of its own.
