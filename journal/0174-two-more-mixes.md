# The unshared and staggered mixes on the stand-in

Component: benchmark. Status: record.

**Problem.** Neither had run at the stand-in's size. The unshared one has a target: a p99 of at most its pooled batch.

**Measured** with `bin/larkspur bench --mix ...` at `191dab0`: seed 1, one run each, on virtual machines with 8 AMD EPYC cores
and 32 GB. The burst ran after the staggered mix on the same machine. It has the same jobs, and so the same pooled batch.

| | Unshared | Staggered | Burst |
|---|---|---|---|
| The pooled batch | 2,411.4 s | 858.5 s, **not valid** | the same |
| p99 wait | 648.1 s | 488.3 s | 473.0 s |
| **over the pooled batch** | **0.27** | 0.57 | 0.55 |
| Longest wait | 648.1 s | 488.9 s | 473.0 s |
| Median wait: CG, PCA, logistic | 213.8, 124.4, 646.9 s | 25.8, 20.0, 460.3 s | 56.1, 51.3, 471.9 s |
| p99 of CG and PCA | 226.2 s | 54.5 s | 59.8 s |
| Jobs an hour | 1,111 | 1,457 | 1,522 |
| Passes over the largest lender | 543 | 683 | 609 |
| Lenders' CPU | 4,576 s | 3,364 s | 3,292 s |
| The whole command | 57 minutes | 28 minutes | |

No job failed, the worst error was 2.8e-12, and the audits were clean.

**What to doubt.**
- The second yardstick missed both of its conditions narrowly. Its pass reached 59% of a large product's rate, against 60%. Other work took
  6% of the cores, against 5%.
- 0.27 flatters. With no cohort shared, the pooled batch stacks nothing, and reads memory once for each job. One masked stack of
  all 80 takes 1.03 s a pass there. Against 300 of those the ratio is 2.1.
- On 8 cores the arrivals' 60 s are an eighth of the run, so the staggered mix is nearly a burst.
