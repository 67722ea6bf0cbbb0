# What the new rules cost the burst

Component: benchmark. Status: current.

**Question.** Does the whole burst still complete under the rule on cells and the more careful sums, and at what price?

**Method.** `bin/larkspur bench --rows 210000 --seed 31417 --approved`, on an otherwise idle AMD EPYC with 32 virtual cores. `54989138` and `ab61289da` ran in turn, three times each.
The first two runs of each were cut off at a limit of 330 s, which was too tight, and their output was lost. So this is **one run of each**, and no range is known.

| | `54989138` | `ab61289da` |
|---|---|---|
| Jobs completed, of 200 | 200 | 200 |
| Worst error | 7.1e-11 | 8.4e-11 |
| Median wait, s | 64.7 | 77.4 |
| p99, s | 76.4 | 101.5 |
| The pooled batch, s | 31.1 | 30.7 |
| Passes over the largest lender | 156 | 627 |
| Read, GB | 11.8 | 39.9 |
| The lenders' CPU, s | 1,657 | 2,355 |
| The coordinators' CPU, s | 451 | 344 |
| From the sites, MB | 2,138 | 939 |

**Reading.** The p99 is a third longer, although the new jobs keep fewer columns. Four times the passes is more than slower kernels explain. Its cause has not been sought, and is the place to start.
A whole run takes about 300 s at this size, so allow it twice that.
