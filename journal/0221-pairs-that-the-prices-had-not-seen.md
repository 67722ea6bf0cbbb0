# Three vectors, and pairs that the prices had not seen

Component: planner. Status: current.

**Problem.** The prices had been corrected on the 32 pairs of `0161`, so those no longer tested them. And nothing showed that a choice for each vector (`0220`) pays.

**Method.** `python3 -m verification.benchmarks.plans SET` on the stand-in, on machines with 8 cores of an AMD EPYC. All of a pair's plans ran on one machine, in turn, after a
round in which those that finished had to give the same answer. The figures are medians, in seconds.

## Three vectors (`mixed`)

The planner fuses a score, keeps a value whose recipe grows, and recomputes one that is needed only once more. Five runs each, on two machines, at `7f9a2f0`:

| Chosen | `rows=fuse` | `rows=keep` | `rows=recompute` |
|---|---|---|---|
| 2.98 (2.88-3.29) | 3.70 (3.16-3.94) | 4.28 (3.83-4.62) | over 7 |
| 2.98 (2.75-3.10) | 3.19 (3.07-3.42) | 3.96 (3.63-4.62) | over 7 |

It beats every uniform plan at the median, at 0.80 and 0.93 of the best. But its slowest run is behind the fastest of `rows=fuse`, which differs only in keeping the third
vector. The benchmark asks that no runs overlap, and so exits 1.

This script was picked after three others. In the first, with values of 16 columns, the chosen plan took 57 s and `rows=fuse` 51, in a round that was also the warm-up. Two variants of this one, with a third value of 16
columns, came to 1.04 and 0.97 of the best in one run each.

## The first twenty (`styles`)

At `7f01111`, with three runs each, 18 were within 1.25.

- Five subspace iterations were scanned, at **1.46**. A plan of few passes has two perturbed runs, and was charged for one. `05655c5` corrects that, so these pairs are no longer
  unseen. Afterwards `explain` chose `centre`, but the pair still took **1.41** times `gram=centre`. We have not found why.
- A lasso over rare categories at 30 Mbit/s took **1.63**. The table crosses the link, and is of no use for a withheld cell. The probe that `0220` removed was made for this.

## The second twenty (`unseen`)

They were written after that correction, and timed once, at `7f9a2f0`, with three runs each. **18 are within 1.25, so the target of all twenty is missed.**

| | Setting | Script | Chosen | Forced | Chosen / best |
|---|---|---|---|---|---|
| 1 | 60 ms, 600 Mbit/s, 64MiB | steepest descent, 260 columns, 3 iterations | 1.88 (1.60-1.96) | scan 2.45, sites 2.51, centre 1.66, naive 3.49 | 1.13 |
| 2 | 60 ms, 600 Mbit/s, 64MiB | Nesterov, rare categories, 400 columns, 7 iterations | 2.77 (2.50-3.01) | scan 3.18, sites 2.48, centre 2.71, naive 3.49 | 1.12 |
| 3 | 60 ms, 600 Mbit/s, 64MiB | logistic with momentum, 45 columns, 50 iterations | 3.84 (3.36-4.32) | step over 9.0, predict 3.94, naive over 8.0 | 0.97 |
| 4 | 60 ms, 600 Mbit/s, 64MiB | two stages, 220 columns, 12 iterations | 2.49 (2.02-2.51) | recompute 5.75, keep 2.37, naive 1.98 | **1.26** |
| 5 | 200 ms, 200 Mbit/s, 128MiB | non-negative least squares, 350 columns, 2 iterations | 1.26 (1.20-1.35) | scan 1.35, sites 2.48, centre 1.95, naive 1.68 | 0.94 |
| 6 | 200 ms, 200 Mbit/s, 128MiB | ridge path, 80 columns, 9 iterations | 1.31 (1.05-1.36) | scan over 3.1, sites over 3.1, centre 1.19, naive over 3.0 | 1.10 |
| 7 | 200 ms, 200 Mbit/s, 128MiB | log cosh, 20 columns, 22 iterations | 5.54 (5.22-6.15) | step 11.08, predict 5.48, naive 11.54 | 1.01 |
| 8 | 200 ms, 200 Mbit/s, 128MiB | reweighted, 70 columns, 10 iterations | 5.34 (4.98-5.79) | recompute 4.98, keep 4.69, naive 5.72 | 1.14 |
| 9 | 2 ms, 5000 Mbit/s, 512MiB | standardized power iteration, 310 columns, 6 iterations | 1.53 (1.42-1.56) | scan 3.79, sites 2.90, centre 1.44, naive 3.57 | 1.06 |
| 10 | 2 ms, 5000 Mbit/s, 512MiB | updated residual, 130 columns, 16 iterations | 5.91 (3.67-6.20) | recompute 4.82, keep 3.78, fuse 4.94, naive 4.55 | **1.56** |
| 11 | 2 ms, 5000 Mbit/s, 512MiB | logistic on signs, 150 columns, 24 iterations | 4.12 (3.46-4.32) | step 9.19, predict 3.71, naive over 6.8 | 1.11 |
| 12 | 2 ms, 5000 Mbit/s, 512MiB | non-negative least squares, 40 columns, 4 iterations | 0.32 (0.31-0.34) | scan 1.11, sites 1.46, centre 0.32, naive 1.24 | 1.01 |
| 13 | 15 ms, 25 Mbit/s, 64MiB | Nesterov, 330 columns, 9 iterations | 2.73 (2.69-4.34) | scan 4.34, sites 2.82, centre 4.23, naive 4.18 | 0.97 |
| 14 | 15 ms, 25 Mbit/s, 64MiB | Nesterov, rare categories, 400 columns, 18 iterations | 3.60 (3.58-3.61) | scan over 6.3, sites 3.74, centre 6.48, naive 7.54 | 0.96 |
| 15 | 15 ms, 25 Mbit/s, 64MiB | ridge path, 160 columns, 12 iterations | 1.10 (0.98-1.19) | scan over 3.0, sites 3.37, centre 1.08, naive over 3.0 | 1.02 |
| 16 | 15 ms, 25 Mbit/s, 64MiB | steepest descent, 100 columns, 8 iterations | 0.84 (0.64-0.85) | scan over 3.0, sites 2.29, centre 0.93, naive over 3.0 | 0.90 |
| 17 | 4 ms, 400 Mbit/s, 12MiB | lagged scores at a partner, 10 columns, 16 iterations | 1.51 (1.44-1.56) | recompute 1.50, keep 1.98, naive 1.98 | 1.01 |
| 18 | 4 ms, 400 Mbit/s, 12MiB | reweighted at a partner, 20 columns, 14 iterations | 1.80 (1.55-1.90) | recompute 2.21, keep 1.73, naive 1.77 | 1.05 |
| 19 | 4 ms, 400 Mbit/s, 12MiB | two stages, 8 columns, 30 iterations | 1.67 (1.59-1.69) | recompute over 5.0, keep 1.76, naive 1.43 | 1.17 |
| 20 | 4 ms, 400 Mbit/s, 12MiB | log cosh, 16 columns, 60 iterations | 3.88 (3.63-3.89) | step over 9.0, predict 3.69, naive over 9.0 | 1.05 |

In pair 4 the best is the naive plan; against `rows=keep`, which is what was chosen, the ratio is 1.05. In pair 10 `fuse` was chosen on a near tie, and its own forced runs range from 3.4
to 6.3 s. One plan timed twice often differs by a tenth or more, as the chosen and the forced columns show.

**Left.** The prices rank plans better than they foretell seconds, which are often half the truth. They do not know that the gate may withhold a cell, or what `tanh` costs beside an addition.
