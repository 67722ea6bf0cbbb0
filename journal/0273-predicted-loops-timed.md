# Predicted loops, timed

Component: benchmark. Status: record.

**Problem.** Prediction had been tuned on a few seeds and on busy machines. Its targets needed new seeds, and runs in turn with `da25af2`.

**Method.** `bin/larkspur bench` on the stand-in. Runs are listed in the order taken, and none is left out. No job failed or was wrong, and all 80 descents were
predicted in each run of the new engine. Later commits mend wrong answers, and were not timed.

The pooled batch of the unshared mix took 40 minutes on 8 cores (`0174`). So the reference answers came from a script, not kept, that runs all 80 descents in NumPy as
one masked stack. On 12,000 rows it agreed with the pooled batch within 4.7e-16. There is therefore no ratio to the pooled batch here.

## On 32 hyperthreads of an AMD EPYC

| Mix | Commit | p99, s | of CG and PCA | Passes | CPU: lenders, coordinators, s | Lone descent, s |
|---|---|---|---|---|---|---|
| burst, seed 7102 | `da25af2` | 173.6 | 19.5 | 609 | 4,862, 147 | 45.49 |
| | `24594330` | 70.8 | 28.9 | 49 | 1,810, 367 | 3.92 |
| | `da25af2` | 201.8 | 19.8 | 607 | 5,727, 161 | 45.87 |
| | `24594330` | 62.2 | 28.0 | 44 | 1,580, 329 | 3.85 |
| | `da25af2` | 165.0 | 17.4 | 614 | 4,537, 128 | 44.27 |
| | `24594330` | 69.8 | 27.3 | 44 | 1,784, 354 | 4.32 |
| unshared, seed 7101 | `da25af2` | 250.8 | 76.8 | 603 | 7,255, 177 | |
| | `50dc9045` | 155.1 | 110.5 | 103 | 3,931, 524 | |
| | `da25af2` | 284.0 | 83.8 | 604 | 8,148, 188 | |
| | `50dc9045` | 117.0 | 80.9 | 94 | 3,157, 369 | |
| | `da25af2` | 248.7 | 77.0 | 605 | 7,256, 163 | |
| | `50dc9045` | 123.3 | 86.7 | 95 | 3,368, 376 | |

In the unshared runs of 155.1 and 284.0 s the host was busy: the processors waited 574 and 172 s for it, and at most 16 s in any other run.

The lone descent is the first of `benchmarks.latency`, run 5 s after each burst on the same cluster. It took 302 round trips when stepped, and 11 with 55 or 56 evaluations
when predicted. In the burst a descent took 7 passes and 80 evaluations on average, and at most 15 round trips.

## On virtual machines of 8 cores, seed 7103

Each cell is the plain burst, then the case.

| Case | Commit | p99, s | of CG and PCA | Passes | No leader for, s |
|---|---|---|---|---|---|
| leader killed | `e55a462f` | 129.3, 145.1 | 49.6, 46.7 | 46, 64 | 6.1 |
| | | 128.5, 138.7 | 51.4, 47.3 | 45, 54 | 5.9 |
| | | 118.8, 146.3 | 48.6, 47.1 | 44, 55 | 6.8 |
| | `12eaf53b` | 121.8, 137.2 | 49.4, 41.6 | 52, 62 | 5.2 |
| | | 107.1, 145.8 | 40.6, 44.0 | 51, 64 | 4.7 |
| | | 115.0, 143.6 | 47.1, 45.1 | 52, 68 | 5.8 |
| cleaned | `e55a462f` | 156.5, 226.5 | 61.9, 164.6 | 41, 38 | |
| | | 143.2, 224.5 | 54.4, 198.3 | 41, 40 | |
| | | 137.8, 225.4 | 49.3, 182.0 | 38, 39 | |

`benchmarks.loops --rows 420000 --seed 7104` gives the chosen plan's time over that of stepping, which was 48 to 55 s:

| Loop | `e55a462f` | `12eaf53b` | Passes lost to the try |
|---|---|---|---|
| a kink | 1.07, 1.00, 0.99 | 1.12, 0.98, 0.99 | 0 |
| not monotone | 1.06, 1.07, 1.07 | 1.09, 1.05, 1.05 | 2 |
| steps beyond the bound | 1.01, 0.95, 1.03 | 1.03, 0.98, 0.91 | 0 |
| outliers | refused | 1.07, 1.00, 1.00 | 0 |
| a sharp link | 1.12, 1.03, 1.02 | 1.11, 1.08, 1.04 | 8 |
| the loss steers | 1.00, 0.97, 1.06 | 1.02, 0.98, 0.99 | 0 |

The outliers were first made by a jump at three deviations, which the gate rightly refused as a narrow filter. They are now made by a smooth factor. In a single trial
of 20 iterations on 42,000 rows, on a busy machine and a cold cluster, the first two loops took 1.46 and 1.43 times their 3 s.

## What was missed

- **The burst is at 0.40, not 0.35.** Its pairs are 0.41, 0.31 and 0.42. The machine is 95% busy, so only less work will help. The lenders' CPU fell to 0.37,
  but the coordinators' grew 2.4 times.
- **CG and PCA wait 1.44 times as long.** They probably lose cores to the 80 predictions that start beside them. That was not profiled.
- **A killed leader is at its limit.** Without the election the six pairs are 1.08, 1.03, 1.17, 1.08, 1.32 and 1.20. The coordinators' CPU grows by a third or more, since the
  new leader works out each prediction again from the stored replies.
