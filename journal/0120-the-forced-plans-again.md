# The chosen plan against the forced ones, again

Component: planner. Status: current.

**Problem.** In `0055` neither `sites` nor `keep` clearly won anywhere. `sites` never ran (`0118`), and `keep` was timed against a
forced `fuse` that could not apply, and so was the same plan.

**Method.** The pairs were chosen anew, and a force that cannot apply is left out. `python3 -m verification.plans --rows 1050000`
ran once at `50e8d8d`, on a quiet 32-core AMD EPYC, in 12 minutes. The pairs were put in the order below. A figure is the median of
three runs. A forced plan that is not listed cannot apply, or took over twice as long as the chosen one.

| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |
|---|---|---|---|---|---|
| 1 ms, 20 Mbit/s | linear, wide, 4 iterations | scan | 0.46 | scan 0.44, sites 0.89, naive 0.46 | 1.04 |
| 1 ms, 20 Mbit/s | linear, wide, 45 iterations | sites | 2.62 | scan 2.91, sites 2.70, centre 4.11, naive 2.97 | 0.97 |
| 1 ms, 20 Mbit/s | linear, rare categories, 45 iterations | sites | 2.85 | scan 2.99, sites 2.84, centre 6.49, naive 3.06 | 1.00 |
| 1 ms, 20 Mbit/s | carried, 25 iterations | keep | 2.25 | recompute 3.63, keep 2.26, naive 2.25 | 1.00 |
| 1 ms, 1000 Mbit/s | earlier scores, 60 iterations | keep | 1.50 | recompute 1.39, keep 1.46, naive 1.50 | 1.08 |
| 1 ms, 1000 Mbit/s | updated score, 60 iterations | fuse | 2.46 | recompute 5.80, keep 2.56, fuse 2.43, naive 2.65 | 1.01 |
| 1 ms, 1000 Mbit/s | carried, 60 iterations | keep | 2.58 | recompute 6.86, keep 2.57, naive 2.55 | 1.01 |
| 1 ms, 1000 Mbit/s | linear, rare categories, 200 iterations | centre | 3.66 | scan 8.02, sites 3.58, centre 3.78, naive 8.01 | 1.02 |
| 1 ms, 1000 Mbit/s | linear, wide, 300 iterations | centre | 0.62 | centre 0.59 | 1.05 |
| 1 ms, 1000 Mbit/s | linear, wide, 3 iterations | scan | 0.20 | scan 0.20, sites 0.52, centre 0.40, naive 0.23 | 1.00 |
| 80 ms, 1000 Mbit/s | linear, wide, 2 iterations | scan | 0.52 | scan 0.53, sites 0.94, centre 0.61, naive 0.63 | 0.99 |
| 80 ms, 1000 Mbit/s | linear, wide, 100 iterations | centre | 0.71 | centre 0.66 | 1.07 |
| 80 ms, 1000 Mbit/s | linear, narrow, 10 iterations | centre | 0.25 | scan 1.28, sites 1.60, centre 0.26, naive 1.37 | 0.98 |
| 80 ms, 1000 Mbit/s | linear, rare categories, 40 iterations | centre | 4.72 | scan 5.14, sites 4.53, centre 4.67, naive 5.21 | 1.04 |

**What it shows.** All 14 are within 1.25, and the worst is 1.08. `scan` wins the short loops and `centre` the long ones, each somewhere by
2 times or more. `keep` takes 0.37 of the time of `recompute`, and is level with the naive planner, which keeps the vector too.
`sites` wins on the thin link, where X'X is dear to send.

**What it does not.** Every alternative is the fastest somewhere, but three only narrowly: `sites` by 1.08, `fuse` and `recompute` by 1.05.
A chosen plan differs from the same plan forced by up to 1.07, so those leads are about as large as the noise. Where `recompute` won, the planner
chose `keep`. So no pair shows it choosing `recompute`.

**Earlier runs.** At `2c5b181` a time limit stopped the run after 8 pairs, of which the worst was 1.04. Four others ran once at 210,000 rows,
on cores that were heavily overloaded and before the last change to the prices. Their ratios of 1.35 to 1.61 say little, since one plan
differed from itself by as much.

**Corrected later.** These runs' cohorts were so alike that many sites' tables were not sent again, which flatters `centre` on the thin link. `0161` replaces them.
