# What the fixes cost the burst

Component: benchmark. Status: record.

`bin/larkspur bench --seed 9318` ran in turn at `0783a52b` and at `9547b4ff`, on a machine with 32 hyperthreads. Three runs of each were planned. The comparison reached
its limit of an hour during the last, which gave no figures. No finished run had a failed job or a wrong answer.

| | `0783a52b` | `9547b4ff` |
|---|---|---|
| p99 of all jobs, s | 61, 77, 94 | 671, 716 |
| Median of the logistic jobs, s | 58, 71, 86 | 400, 438 |
| p99 of CG and PCA, s | 24, 30, 36 | 41, 42 |
| Passes over the largest lender | 185, 188, 182 | 789, 782 |
| MB from the sites | 405 | 2,048 |

The host was contended during the later runs of `0783a52b`, so the ratio of nine is if anything too low.

[Stepping every loop](0551-every-loop-is-stepped.md) had taken the p99 to 401 s, on another day. The rest was not divided among its causes. The likely ones are the rule on
[negligible rows](0602-rows-that-contribute-next-to-nothing.md), which adds to every stacked sum, the guards of [the rewrites](0559-rewrites-that-changed-the-value.md), and
the [new order of passes](0582-short-jobs-on-overloaded-cores.md).
