# Where the burst stands, and what is left

Component: benchmark. Status: superseded by [6002](6002-where-the-time-goes.md).

All runs are `bin/larkspur bench --seed 9401` on 32 hyperthreads with AVX2. Every job completed and was right. At `46d2fcaa`, on another processor, 11 jobs were still running after 1,670 s.

| Code | p99, s | Of CG and PCA | Passes | Lenders' CPU, s | Coordinators' |
|---|---|---|---|---|---|
| `5e316180`: [1480](1480-shift-each-cell-and-scale-once.md), [1481](1481-noise-in-vectors-and-one-copy.md) and [1482](1482-bound-a-column-once.md), one run | 423 | 77 | 869 | 12,182 | 1,089 |
| `ba1f0d06`: with the narrow shifted kernel and cheaper central runs | 443, 413, 423 | 58, 52, 56 | 1,127, 890, 878 | 13,831, 12,443, 12,649 | 782, 685, 689 |

The pooled batch took 344 s beside each. The two rows were not run in turn, or on one host.

- The central changes show: a third off the coordinators' CPU, and a quarter off CG and PCA.
- **The narrow kernel's 5 to 16% in one process does not show in the burst.**
- The first three changes were not timed apart in the burst. A first try at a whole run hit its 15-minute limit and gave no figures, since the data and the pooled batch alone take eight.

## What is left, by size

A row and iteration of all 80 descents costs the lenders 20 µs.

| | µs | How known |
|---|---|---|
| The products, at the best rate of BLAS | 7.2 | computed. Half is the perturbed run |
| The rest of one convoy's pass in one thread | 6.6 | 13.8 in all, measured in 30 processes at once |
| Further passes, short stacks, each step's set-up, compiling and X'X | 6 | the remainder |

So even a perfect scheduler leaves about 0.8 of NumPy's time on this processor, and [fewer passes alone gained nothing](1484-slower-passes-at-small-sites.md). Sparing the sites the perturbed run is worth more than any of it.

The longest job is one standardized descent that carries its scores. It makes 522 round trips, probably because it gives up fusing and starts again, and ends 35 to 55 s after the p99.

## The tests

With [1483](1483-warming-up-is-most-of-a-short-life.md), `.ci/run` passed its 4,412 tests in 25:59 and 41,059 CPU seconds, on 32 hyperthreads with AVX-512. That is one run. From a clean clone, `bin/test` passed its 3,538 in 7:02.
