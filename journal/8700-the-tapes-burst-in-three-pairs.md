# The tape's burst in three pairs

Component: benchmark. Status: record.

**The question.** What do [products from the span](8200-products-from-the-span.md), [one reader for wide curves](8300-one-reader-for-wide-curves.md) and the changes beside them gain together?

**The answer.** At 420,000 rows the p99 is halved, from a median of 248 s to 118 s, and the ranges do not overlap. It is still 2.0 to 2.4 times the pooled batch, against an aim of a half.

## Every run

Each is `bin/larkspur bench --rows 420000 --book tape --approved --seed S`, on one AMD EPYC of 32 virtual cores with 700 to 727 Gflop/s, in the order of the columns. Old is `808d1a467`, and new is `455dfd9e2`.
The data, the jobs and the pooled batch were prepared beforehand, and read with `--skip-pooled`. Each pooled batch ran alone, and was valid.

| | 97101, old | new | 97102, old | new | 97103, old | new |
|---|---|---|---|---|---|---|
| Completed and right, of 200 | 200 | 200 | **199** | 200 | 200 | 200 |
| The worst error | 6.6e-11 | 6.6e-11 | 6.5e-11 | 6.5e-11 | 9.9e-11 | 9.9e-11 |
| The pooled batch, s | 55.2 | | 56.5 | | 55.1 | |
| Median wait, s | 120 | 101 | 136 | 117 | 153 | 91 |
| **p99,** s | **220.0** | **117.9** | **247.7** | **136.3** | **271.3** | **110.5** |
| The longest wait, s | 239 | 119 | over 441 | 141 | 355 | 166 |
| The last PCA, and the last descent, s | 81, 133 | 83, 114 | 81, 143 | 95, 136 | 86, 158 | 76, 110 |
| The lenders' CPU, µs a row | 10,100 | 6,400 | 17,800 | 7,100 | 11,900 | 6,500 |
| CPU seconds: the largest lender, the smallest, the leader | 577, 178, 591 | 396, 99, 510 | 1,316, 231, 655 | 451, 110, 595 | 674, 212, 675 | 417, 104, 494 |
| Solvers' round trips: all | 23,561 | 2,844 | 24,309 | 2,964 | 22,559 | 3,628 |
| The median, and the most | 192, 876 | 27, 112 | 162, 2,023 | 28, 97 | 179, 1,701 | 28, 530 |
| Most passes of a job | 22 | 22 | 547 | 19 | 23 | 29.6 |
| MB from the sites | 9,448 | 2,639 | 9,693 | 2,757 | 9,163 | 2,868 |
| Seconds that the virtual cores waited for the host's, set-up included | 38 | 26 | 90 | 318 | 791 | 180 |

No node logged an `OutOfMemoryError`, and every boundary log passed its audit.

- **The old code left one job unfinished** when the run's limit of 441 s came: a ridge on 321 logarithms, which made a pass in each iteration. It looks like the fall-back of [8803](8803-one-lender-of-16-threads.md), here on 14 lenders. The new code completed that job, but 8803 shows that it still has such cases.
- The host was busiest in the old code's last run and the new code's second, which are the slowest of each. The first pair is the cleanest: 46% off the p99, and 37% off the lenders' CPU.
- The PCAs gained nothing.

**The bottleneck has moved.** The old runs ended with solvers on the wire and idle cores. Now 27 to 30 cores are busy until the descents end. The lenders take four fifths of that, and the leader a sixth.
The smallest lender still costs 100 CPU seconds, so about 1,200 of the lenders' 2,700 do not grow with the rows. Only seed 97103 has a tail: one solver of 530 round trips ends 56 s after the p99.

## The dense burst, against two earlier versions

Each version ran its own `bench --rows 420000 --seed 97010`, on its own copy of the dense book, at sites that admit any script. They took turns on one machine. `a22eab53` is from before the changes above.

| | `eba2b3b`, the first version | `37c12290` | `a22eab53` |
|---|---|---|---|
| **p99,** s | **135.5, 122.8, 115.9** | **38.9, 30.9, 30.8** | **32.7, 35.2, 34.1** |
| Median wait, s | 24.6, 20.0, 19.4 | 22.5, 17.9, 17.2 | 16.6, 21.1, 22.3 |
| p99 of CG and PCA, s | 25.3, 39.8, 19.7 | 26.9, 20.5, 21.3 | 19.2, 22.7, 23.3 |
| The lenders' CPU seconds | 3,034, 2,855, 2,646 | 723, 602, 629 | 712, 696, 685 |
| The coordinators' | 309, 221, 248 | 358, 272, 256 | 234, 274, 270 |
| The worst error | 2.5e-12 | 7.6e-11 | 7.6e-11 |
| Its own pooled batch, s | 84.3 | 79.4 | 34.5 |

All 1,800 answers were right. The descents are 3.6 times as fast as at first, and the CG and PCA jobs no faster. **Nothing was gained over `37c12290`:** the median is 10% worse. That is inside its range,
but only through its first run, which met a busy host. The pooled batch has become over twice as fast, so the ratio is now 1.0, against an aim of 0.25 under approvals.
The mixes are drawn alike, but each version has its own generator and scripts, which were not compared byte for byte.

## 100 lenders and 1,000 jobs

Each run had a leader of 8 GB, and all 103 nodes on 32 cores. [8501](8501-a-busy-leader-of-100-sites.md) has the causes and the changes. **None completed, and the final code was not run.** Nor was a killed site.

| Commit, rows | The cluster's start, s | Outcome |
|---|---|---|
| `808d1a467`, 1.4 million | 453 | Accepted within 93 s. 30 jobs completed and were right, and 970 clients got no answer for 180 s. The lead was handed over ten times. The pooled batch took 464 s |
| `808d1a467`, 400,000, profiled, answers not checked | 191 | 32 jobs had ended when it was stopped, after 190 s. Five hand-overs |
| `86c71ecc4`, the same | 388, on a busy host | 163 after 225 s. Four hand-overs |

The last two starts include making the data. For the first, allow ten minutes beforehand for the data and the pooled batch.

## 2.1 million rows, and the joins

These are one run each of `455dfd9e2`, on the same kind of machine.

| | |
|---|---|
| The tape under approvals, seed 97201 | All 200 right. Median 224.5 s, **p99 304.3 s,** longest 318.8 s. The pooled batch took 287.1 s, so the ratio is **1.06** |
| Its last PCA, descent and solver | 185, 305 and 319 s. The p99 of CG and PCA is 269 s, or 0.94 of the pooled batch |
| Its cost | 3,875 µs a row, 24 passes at most, and 4,189 round trips of solvers |
| A joined logit, 21+10, seed 97202 | 101.8 s in 13 passes, 1.84 times the wire's 55.2 s, and off by 1e-12. It was 165 s ([7502](7502-the-first-timing-of-a-joined-fit.md)) |
| A first private link of 2.1 million, seed 97203 | 214.5 s on 32 cores, 2,713 CPU seconds, and 948 MiB at the partner. A month's took 27.7 s |

The ratio was 1.7 in [7940](7940-where-the-time-goes.md), on another seed. Part of the fall is the pooled batch, which took 254 s there.
No kill was timed, nor 361+40 columns, 1,000 jobs at 17 sites, dense columns under approvals or the mix `fits`. The benchmark of 2,000 columns was cut off before it printed.
