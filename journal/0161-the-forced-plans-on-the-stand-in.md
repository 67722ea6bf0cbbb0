# The forced plans on the whole stand-in

Component: planner. Status: current.

**Problem.** `0120` ran at half size, and `sites`, `fuse` and `recompute` won only by about the noise.

**Method.** `python3 -m verification.plans` at 2.1 million rows. The pairs were shared among five machines, each with 8 cores of an AMD EPYC
(Zen 5), and all of a pair's plans ran on one. The plans take turns, three times after a round that does not count. A *sure lead* is any other alternative's best run over
the winner's worst, so above 1 no two runs overlap.

Each pair was committed before it was timed, and none was dropped. But the 32 came in seven batches, each chosen after seeing the one before, and the prices were
corrected in between. So these pairs are no longer an unseen test of the prices.

**Result.** All 32 are within 1.25, and the worst is 1.18. Each alternative has a sure lead somewhere: `centre` 3.57, `keep` 2.23, `scan` 2.04, `fuse` 1.79,
`recompute` 1.75, and `sites` 1.27 and 1.11 on two machines. So none is removed.

The figures are medians, in seconds. The build was `b1ccf2b` with the change of `ffd115c`. Pairs with a star ran at `05b4132` with that of `846c63e`, which
only makes `sites` dearer; they are the ones that had chosen it, and the last two. A run that was cancelled as hopeless is a bound. A site has 64 MiB unless it says otherwise.

| | Round trip, Mbit/s | Script, iterations | Choice | Chosen | Forced | Chosen / best | Sure lead |
|---|---|---|---|---|---|---|---|
| 1 | 80 ms, 1000 | linear, wide, 2 | scan | 0.97 | scan 1.00, sites 2.70, centre 1.97, naive 1.07 | 0.96 | scan 1.79 |
| 2 | 80 ms, 1000 | linear, wide, 100 | centre | 1.92 | scan > 5.1, sites > 5.1, centre 1.88, naive > 5.0 | 1.02 | centre 2.68 |
| 3 | 80 ms, 1000 | linear, narrow, 10 | centre | 0.47 | scan 1.80, sites > 2.0, centre 0.47, naive 1.94 | 1.00 | centre 3.57 |
| 4 | 80 ms, 1000 | linear, rare categories, 40 | centre | 6.75 | scan 9.70, sites 6.61, centre 6.88, naive 9.80 | 1.02 | |
| 5 | 1 ms, 1000 | linear, wide, 3 | scan | 0.89 | scan 0.93, sites 2.53, centre 1.75, naive 0.93 | 0.96 | scan 1.72 |
| 6 | 1 ms, 1000 | linear, wide, 300 | centre | 1.88 | scan > 5.1, sites > 5.1, centre 1.96, naive > 5.1 | 0.96 | centre 2.57 |
| 7 | 1 ms, 1000 | linear, rare categories, 200 | centre | 7.92 | scan > 17.1, sites 7.92, centre 7.85, naive > 17.1 | 1.01 | |
| 8 | 1 ms, 1000 | carried, 60 | keep | 10.71 | recompute > 23.0, keep 10.78, naive 10.46 | 1.02 | keep 2.12 |
| 9 | 1 ms, 1000 | updated score, 60 | fuse | 10.19 | recompute 18.50, keep 9.83, fuse 11.06, naive 10.76 | 1.04 | |
| 10 | 1 ms, 1000 | earlier scores, 60 | recompute | 3.59 | recompute 3.70, keep 3.79, naive 3.95 | 0.97 | recompute 1.02 |
| 11 | 1 ms, 1000 | 16 updated scores, narrow, 30 | fuse | 4.30 | recompute > 10.0, keep 8.19, fuse 4.30, naive 8.29 | 1.00 | fuse 1.79 |
| 12 | 1 ms, 1000 | blend, wide, 60 | keep | 4.28 | recompute > 10.0, keep 4.30, naive 4.16 | 1.03 | keep 2.23 |
| 13 | 1 ms, 1000 | blend, thin, 100 | keep | 5.30 | recompute 6.92, keep 5.28, naive 5.79 | 1.00 | keep 1.28 |
| 14 | 1 ms, 1000 | blend at a partner, 40 | keep | 10.16 | recompute 10.63, keep 9.81, naive 10.02 | 1.04 | |
| 15 | 1 ms, 1000 | linear, wide, 6 | scan | 1.29 | scan 1.29, sites 2.30, centre 1.76, naive 1.36 | 1.00 | scan 1.16 |
| 16 | 1 ms, 1000 | linear, wide, 10 | centre | 1.61 | scan 1.96, sites 2.30, centre 1.66, naive 1.95 | 0.97 | centre 1.06 |
| 17 | 1 ms, 20 | linear, wide, 4 | scan | 1.16 | scan 1.12, sites 2.89, centre > 4.0, naive 1.38 | 1.04 | scan 2.04 |
| 18* | 1 ms, 20 | linear, wide, 45 | centre | 4.78 | scan 7.25, sites 6.02, centre 4.65, naive 7.54 | 1.03 | centre 1.17 |
| 19* | 1 ms, 20 | linear, rare categories, 45 | centre | 7.82 | scan 9.55, sites 7.54, centre 7.84, naive 9.26 | 1.04 | sites 1.03 |
| 20 | 1 ms, 20 | linear, rare categories, 100 | centre | 13.93 | scan 18.71, sites 13.57, centre 13.74, naive 19.34 | 1.03 | |
| 21 | 1 ms, 20 | carried, 25 | keep | 5.57 | recompute 8.43, keep 5.61, naive 5.57 | 1.00 | keep 1.41 |
| 22* | 10 ms, 10 | linear, wide, 25 | scan | 5.91 | scan 6.05, sites 6.76, centre 8.49, naive 5.93 | 1.00 | scan 1.01 |
| 23* | 10 ms, 10 | linear, rare categories, 30 | scan | 6.87 | scan 6.41, sites 8.39, centre 9.02, naive 6.70 | 1.07 | scan 1.24 |
| 24* | 10 ms, 10 | linear, wide, 25 counted from the data | in the run | 7.13 | scan 7.59, sites 7.23, centre 8.77, naive 7.02 | 1.01 | sites 1.01 |
| 25 | 1 ms, 1000, 4 MiB | updated score, narrow, 100 | fuse | 3.90 | recompute > 9.0, keep 5.07, fuse 3.96, naive 5.11 | 0.98 | fuse 1.23 |
| 26 | 1 ms, 1000, 4 MiB | blend, thin, 100 | keep | 4.81 | recompute 5.04, keep 4.84, naive 5.05 | 0.99 | |
| 27 | 1 ms, 1000, 4 MiB | 16 carried, narrow, 6 | recompute | 1.62 | recompute 1.59, keep 1.78, fuse 1.63, naive 1.88 | 1.02 | |
| 28 | 1 ms, 1000, 4 MiB | 16 carried at a partner, 6 | fuse | 3.88 | recompute 3.56, keep 4.46, fuse 3.74, naive 4.99 | 1.09 | recompute 1.02 |
| 29 | 1 ms, 1000, 4 MiB | 16 carried, narrow, 30 | fuse | 6.08 | recompute 11.45, keep 5.74, fuse 5.99, naive 6.24 | 1.06 | |
| 30 | 1 ms, 1000, 4 MiB | 32 carried at a partner, 6 | recompute | 4.30 | recompute 4.24, keep 7.82, naive 8.90 | 1.01 | recompute 1.75 |
| 31* | 5 ms, 10 | power iteration, wide, 20 | scan | 5.54 | scan 5.66, sites 5.10, centre 8.17, naive 5.60 | 1.09 | sites 1.08 |
| 32* | 5 ms, 20 | power iteration, wide, 20 | sites | 3.35 | scan 5.40, sites 3.47, centre 4.62, naive 5.22 | 0.97 | sites 1.27 |
| 32* | | the same, on a second machine | scan | 4.34 | scan 4.35, sites 3.68, centre 4.85, naive 4.35 | 1.18 | sites 1.11 |

**Where each wins.**
- `scan` wins up to about 7 iterations, and `centre` beyond.
- `fuse` wins where X is narrow. A kept score needs a twin at every site, and beside 12 columns that is most of the work. Beside 360 it is not (pair 9).
- `keep` wins wherever a chain is long or its source is wide.
- `recompute` wins where a wide value would be spilled and read back only once, and its chain is short.
- `sites` wins in a narrow band, where sending X'X takes about as long as the passes (32). Its twins triple its traffic, so on a thinner link `scan` wins.
  It is also what `centre` becomes when a cell is withheld, and then beats `scan` by up to two times and more (4, 7, 20).

**What the runs found wrong**, in the order found. Each is corrected.

| Fault | How it showed |
|---|---|
| The runs' cohorts differed by less than a row at most sites, so tables were confirmed by digest and not sent. `0120` has this fault too | 9.1 MB crossed a 10 Mbit/s link in 5.7 s. With other rows it took 8.7 s |
| A site's rate of arithmetic came from whatever ran last, and a thin product was counted at the table's whole width | the same X'X was priced at 1.4 s and at 2.6 s; 30 steps of a chain at 2.5 s, and took over 7 |
| A carried vector's twin was free, and a spill was priced whatever the job kept | pair 11 priced `keep` at 2.7 s, and it took 7.7; pair 26 at 14.5 s, and it took 5.4 |
| A broadcast value was charged each time that a recipe repeated it (`0034`) | 13.0 MB estimated to the sites, and 1.0 MB sent |
| A cohort's filter was charged in every pass | pair 13 chose `recompute`, at **1.28** |
| A withheld cell wasted the whole table's traffic (`0160`) | pair 20 at **1.54** |
| Twins of a kept product were priced as sampled, and had just ceased to be | pairs 18 and 23 chose `sites`, at **1.31** and **1.28** |

**A wrong guess, three times.** We expected `recompute` to win where a value is wider than its source and spills (13, 14, 26). It lost or tied. Reading a spill back from
the page cache costs no more than a thin product. It took a value that is also written in each iteration to show a win. A real disk was not measured, and would favour `recompute`.

**Left.** The prices rank the plans well, but as seconds they can be out by two or three times for a short job. They leave out finding a cohort's rows, the second
twin of a short plan, and that these 17 sites share 8 cores. They also take a scanning loop's twin to be sampled, which holds only for a descent. That is why pairs 31 and 32 chose `scan`.
