# Past timings

Component: benchmark. Status: record.

Moved from [the manual](../docs/performance.md) as they stood at `46d2fcaa`. "This release" is that one, and "the previous" is `0783a52b`.

**This release is about ten times slower on the burst than the last.** That one predicted the descents, which returned wrong answers and
[was removed](0551-every-loop-is-stepped.md). Other fixes added to the work of each pass. Nothing has been done to win the speed back.

## Against the previous release

Every run had the gate, the boundary log, TLS, three coordinators and the accuracy check on, with 17 sites on 80 ms and 1 Gbps links, all on one machine with 32 hyperthreads.
The two commits ran in turn. No job failed, and no answer was wrong.

| | `0783a52b` | With the fixes | Their commit |
|---|---|---|---|
| p99 of the burst, s | 61, 77, 94 | 671, 716 | [`9547b4ff`](1040-what-the-fixes-cost-the-burst.md) |
| p99 of a burst of 80 jobs, s | 49.1, 44.6, 40.9 | 506.6, 505.2, 502.9 | `4ab410b5` |
| p99 of its CG and PCA jobs, s | 25.0, 21.1, 20.3 | 32.9, 28.5, 33.3 | the same |
| Its passes over the largest lender | 45, 45, 45 | 849, 840, 852 | the same |
| Its lenders' CPU, s | 1,254, 1,162, 1,054 | 12,128, 12,144, 11,940 | the same |
| Its MB from the sites | 232 | 927 | the same |
| Its worst error | 1.8e-11 | 1.8e-12 | the same |
| A lone descent, s | 5.7, 5.1, 4.4 | 97.4, 87.0, 86.4 | `493daeb5` |
| Its round trips | 11 | 301 | the same |
| A lone CG, with X'X built, s | 0.78, 0.74, 0.70 | 0.91, 0.85, 0.87 | the same |
| A lone PCA, likewise | 0.46, 0.45, 0.45 | 0.64, 0.64, 0.63 | the same |

NumPy takes 281 s for the same 80 jobs on the pooled rows. Removing prediction alone took the burst's p99 to 401 s. The rest of the cost was not divided among its causes.

[Separate machines](../docs/scale.md) have a page of their own.

## Not measured again

These are of earlier releases, and may no longer hold. [`journal/0381`](0381-the-final-engine-timed.md) has the previous one's runs with unshared filters, imputed columns and a killed leader.

| | Measured | Where |
|---|---|---|
| The gate and the boundary log | 7.6% of the p99, with a 95% interval of 3.5 to 11.9% | [`journal/0184`](0184-the-gate-and-the-log-on-the-stand-in.md) |
| Against Apache SystemDS | 63 times its jobs an hour, or about 21 if its cores had been full | [`journal/0173`](0173-systemds-at-its-best.md) |
| The largest lender killed midway | 1.14 times the clean p99 | `5575030` |

## The planner's choices

On 20 pairs of script and setting that were written after the prices were fixed, the chosen plan was within 1.25 times the best forced one in 18.
The others were at 1.26 and 1.56. [`journal/0221`](0221-pairs-that-the-prices-had-not-seen.md) has the figures, which are of an earlier release too.

## Masked products

`python3 -m verification.benchmarks.joined --iterations 100` measures all this on the stand-in. This is one run at `5575030`, with all the
nodes on one virtual AMD EPYC machine of 8 cores. Every answer in the table was within 2.2e-12 of NumPy's.

| Job | Seconds | Masked bytes on the busiest link | Over their wire time |
|---|---|---|---|
| CG with one partner | 120.2 | 12.2 GB | 1.23 |
| CG again, then PCA | 0.64, 0.64 | none | |
| Without partners: CG, CG again, PCA | 0.89, 0.77, 0.46 | none | |
| PCA with three partners | 138.6 | 14.9 GB | 1.16 |
| CG with three, which adds Z'y | 14.2 | 1.4 GB | 1.29 |
| CG and PCA again | 0.76, 0.93 | none | |
| 40 codes and categories by 40 flags, with a secret count | 38.6 | 4.1 GB | 1.19 |

In three single runs, a build cost a burst of stepped loops from nothing to 16% of its p99 ([`journal/0064`](0064-the-masked-product-on-the-stand-in.md)).
