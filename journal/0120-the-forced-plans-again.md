# The chosen plan against the forced ones, again

**Problem.** In `0055` neither `sites` nor `keep` clearly won anywhere. `sites` never ran (`0118`), and `keep` was timed against a
forced `fuse` that could not apply, and so was the same plan.

**Method.** The pairs were chosen anew, and a force that cannot apply is left out. `python3 -m verification.plans --rows 1050000`
ran once at `2c5b181`, on a quiet 32-core AMD EPYC. A figure is the median of three runs. A forced plan that is not listed cannot
apply, or took over twice as long as the chosen one. **A time limit stopped the run after 8 of the 14 pairs.**

| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |
|---|---|---|---|---|---|
| 80 ms, 1000 Mbit/s | linear, wide, 2 iterations | scan | 0.53 | scan 0.54, sites 1.03, centre 0.70, naive 0.62 | 0.98 |
| 80 ms, 1000 Mbit/s | linear, wide, 100 iterations | centre | 0.76 | centre 0.74 | 1.02 |
| 80 ms, 1000 Mbit/s | linear, narrow, 10 iterations | centre | 0.26 | scan 1.30, sites 1.72, centre 0.26, naive 1.38 | 1.00 |
| 80 ms, 1000 Mbit/s | linear, rare categories, 40 iterations | centre | 4.77 | scan 5.16, sites 4.69, centre 4.72, naive 5.20 | 1.02 |
| 1 ms, 1000 Mbit/s | linear, wide, 3 iterations | scan | 0.27 | scan 0.27, sites 0.75, centre 0.55, naive 0.30 | 0.98 |
| 1 ms, 1000 Mbit/s | linear, wide, 300 iterations | centre | 0.73 | centre 0.71 | 1.04 |
| 1 ms, 1000 Mbit/s | linear, rare categories, 200 iterations | centre | 3.60 | scan 8.16, sites 3.60, centre 3.77, naive 7.98 | 1.00 |
| 1 ms, 1000 Mbit/s | carried, 60 iterations | keep | 2.45 | recompute 6.21, keep 2.36, naive 2.44 | 1.04 |

**What it shows.** All eight are within 1.25, and the worst is 1.04. `scan` wins the short loops and `centre` the long ones. `keep` takes
0.38 of the time of `recompute`, and is level with the naive planner, which keeps the vector too. With rare categories `sites` takes 0.44 of the
time of `scan`. It is only level with `centre`, which falls back to it.

**What it does not.** The goal asks for ten pairs. The six that did not run are those meant for `fuse`, for `recompute`, and
for `sites` on a 20 Mbit/s link. Four of them ran once at 210,000 rows, on cores that were heavily overloaded and before the last
change to the prices. Their ratios of 1.35 to 1.61 say little, since one plan differed from itself by as much.
