# The chosen plan against the forced ones

Component: planner. Status: current.

**Problem.** `0051` compares estimates with estimates. The goal is in seconds: on at least 10 pairs of script and links
the chosen plan is within 1.25 times the best forced one, and each alternative wins somewhere.

**Method.** `python3 -m verification.plans` at `d0125c8`, each cluster alone on a virtual machine with 8 cores of an AMD
EPYC (Zen 5). A figure is the median of three runs. A forced plan that is not listed was refused, or took over twice as
long as the chosen one. The stand-in's 2.1 million rows did not fit that machine's disk.

**The ratio was met in both whole runs, and missed once in a partial one. "Each alternative wins" was not shown.**

525,000 rows: 12 of 12, and the worst is 1.11.

| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |
|---|---|---|---|---|---|
| 80 ms, 1000 Mbit/s | linear, wide, 1 iterations |  | 0.35 | scan 0.35, sites 0.34, centre 0.36, naive 0.49 | 1.05 |
| 80 ms, 1000 Mbit/s | linear, wide, 100 iterations | centre | 0.86 | centre 0.86 | 0.99 |
| 80 ms, 1000 Mbit/s | linear, narrow, 10 iterations | centre | 0.29 | scan 1.25, sites 1.27, centre 0.29, naive 1.36 | 1.02 |
| 80 ms, 1000 Mbit/s | linear, rare categories, 20 iterations | centre | 2.28 | scan 2.17, sites 2.15, centre 2.26, naive 2.23 | 1.06 |
| 80 ms, 1000 Mbit/s | logistic, wide, 20 iterations |  | 2.64 | recompute 2.73, keep 2.80, fuse 2.79, naive 2.83 | 0.97 |
| 1 ms, 1000 Mbit/s | linear, wide, 3 iterations | scan | 0.44 | scan 0.47, sites 0.46, centre 0.88, naive 0.53 | 0.96 |
| 1 ms, 1000 Mbit/s | linear, wide, 300 iterations | centre | 0.53 | centre 0.58 | 0.91 |
| 1 ms, 1000 Mbit/s | linear, rare categories, 300 iterations | centre | 5.06 | scan 5.17, sites 4.96, centre 5.77, naive 5.00 | 1.02 |
| 1 ms, 1000 Mbit/s | carried, wide, 2 iterations |  | 0.18 | recompute 0.19, keep 0.19, fuse 0.18, naive 0.19 | 1.00 |
| 1 ms, 1000 Mbit/s | carried, wide, 100 iterations | keep | 4.81 | keep 5.12, fuse 5.20, naive 4.88 | 0.99 |
| 1 ms, 10 Mbit/s | linear, wide, 5 iterations | scan | 0.83 | scan 0.89, sites 0.82, naive 0.92 | 1.01 |
| 1 ms, 10 Mbit/s | linear, wide, 60 iterations | centre | 5.11 | scan 5.96, sites 5.97, centre 4.59, naive 5.89 | 1.11 |

1,050,000 rows, with the pairs spread over four machines: 12 of 12, and the worst is 1.10.

| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |
|---|---|---|---|---|---|
| 80 ms, 1000 Mbit/s | linear, wide, 1 iterations |  | 0.49 | scan 0.48, sites 0.48, centre 0.55, naive 0.62 | 1.02 |
| 80 ms, 1000 Mbit/s | linear, wide, 100 iterations | centre | 1.12 | centre 1.27 | 0.89 |
| 80 ms, 1000 Mbit/s | linear, narrow, 10 iterations | centre | 0.32 | scan 1.41, sites 1.39, centre 0.33, naive 1.53 | 0.96 |
| 80 ms, 1000 Mbit/s | linear, rare categories, 20 iterations | centre | 2.62 | scan 2.44, sites 2.45, centre 2.58, naive 2.53 | 1.07 |
| 80 ms, 1000 Mbit/s | logistic, wide, 20 iterations |  | 3.62 | recompute 3.61, keep 3.79, fuse 3.76, naive 3.70 | 1.00 |
| 1 ms, 1000 Mbit/s | linear, wide, 3 iterations | scan | 0.38 | scan 0.35, sites 0.41, centre 0.80, naive 0.49 | 1.06 |
| 1 ms, 1000 Mbit/s | linear, wide, 300 iterations | centre | 0.60 | centre 0.61 | 0.99 |
| 1 ms, 1000 Mbit/s | linear, rare categories, 300 iterations | centre | 5.32 | scan 5.22, sites 5.47, centre 5.63, naive 5.31 | 1.02 |
| 1 ms, 1000 Mbit/s | carried, wide, 2 iterations |  | 0.38 | recompute 0.36, keep 0.39, fuse 0.35, naive 0.42 | 1.10 |
| 1 ms, 1000 Mbit/s | carried, wide, 100 iterations | keep | 7.24 | keep 8.10, fuse 8.30, naive 7.61 | 0.95 |
| 1 ms, 10 Mbit/s | linear, wide, 5 iterations | scan | 0.94 | scan 0.86, sites 0.96, naive 1.10 | 1.09 |
| 1 ms, 10 Mbit/s | linear, wide, 60 iterations | centre | 5.21 | scan 7.33, sites 7.17, centre 5.37, naive 7.10 | 0.97 |

525,000 rows again, begun on another machine in case the first run was late, with the 1 ms pairs only: 6 of 7. The miss
was the first pair on a cold cluster, and the chosen plan is the one that beat it.

| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |
|---|---|---|---|---|---|
| 1 ms, 10 Mbit/s | linear, wide, 5 iterations | scan | 0.94 | scan 0.74, sites 0.77, naive 1.00 | 1.27 |
| 1 ms, 10 Mbit/s | linear, wide, 60 iterations | centre | 4.56 | scan 5.83, sites 5.85, centre 4.66, naive 5.95 | 0.98 |
| 1 ms, 1000 Mbit/s | carried, wide, 100 iterations | keep | 4.74 | keep 4.80, fuse 4.72, naive 4.64 | 1.02 |
| 1 ms, 1000 Mbit/s | carried, wide, 2 iterations |  | 0.13 | recompute 0.13, keep 0.13, fuse 0.13, naive 0.14 | 1.05 |
| 1 ms, 1000 Mbit/s | linear, rare categories, 300 iterations | centre | 3.76 | scan 3.60, sites 3.82, centre 3.94, naive 3.53 | 1.07 |
| 1 ms, 1000 Mbit/s | linear, wide, 300 iterations | centre | 0.41 | centre 0.45 | 0.92 |
| 1 ms, 1000 Mbit/s | linear, wide, 3 iterations | scan | 0.16 | scan 0.16, sites 0.15, centre 0.28, naive 0.16 | 1.03 |

**What the tables can tell.** The same plan, chosen and forced, differs by a ratio of 0.88 to 1.27, so a smaller lead
is no win. `centre` wins the long loops by up to four times and more, and `scan` beats it on the short ones. `recompute`
loses the long carried loop. `keep`, `fuse` and `naive` cannot be told apart, and `keep` never came first.

**`sites` never ran.** It is level with `scan` everywhere, so we counted passes: forced to `sites`, 60 iterations made 60.
`KeepGramAtSites` knows `t(X) %*% (X %*% p)`, as CG writes it, but not these scripts' `t(X) %*% (X %*% w - y)`. The force is
then ignored without a word. It is also a gap in the planner: where the gate withholds X'X, such a loop makes a pass for
each iteration. The cure is to split the residual, as the central rewrite does. (Since built: `0118`.)

So that `sites` would run, we rewrote four pairs by hand as `t(X) %*% (X %*% w) - b`. Forced to `sites`, 60 iterations then
made 2.3 passes, but sent 2.4 times the bytes. These are at 525,000 rows, each the first pair on a cold cluster.

| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |
|---|---|---|---|---|---|
| 1 ms, 10 Mbit/s | linear, wide, 5 iterations | scan | 0.95 | scan 0.77, sites 1.25, naive 1.02 | 1.24 |
| 1 ms, 1000 Mbit/s | linear, rare categories, 300 iterations | centre | 4.81 | scan 5.28, sites 5.26, centre 5.36, naive 5.61 | 0.91 |
| 80 ms, 1000 Mbit/s | linear, rare categories, 20 iterations | centre | 2.64 | scan 2.19, sites 2.62, centre 2.62, naive 2.35 | 1.21 |
| 1 ms, 10 Mbit/s | linear, wide, 60 iterations | centre | 5.07 | scan 5.61, sites 11.32, centre 6.29, naive 5.55 | 0.91 |
