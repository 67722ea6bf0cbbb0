# A site warms up on made-up rows

Component: scan. Status: current.

**Problem.** A site's first 20 tables took twice the CPU of its next 20. In the burst every site is on its first.

**Measured.** A fresh JVM, 60,000 rows by 400, X'X and X'y for 20 cohorts, three scan threads. CPU seconds, one run each,
on a machine that was busy with other work.

| Warm-up | Its cost | First 20 | Next 20 |
|---|---|---|---|
| None | 0 | 10.3 | 4.6 |
| The Gram kernels alone (`8e97370`) | 1.0 | 9.1 | 5.4 |
| Whole fragments through an evaluator | 5.6 | 6.2 | 4.7 |
| Both | 5.1 | 5.6 | 5.0 |

**Decision.** Whole fragments, on one background thread as the process starts. The guess that the kernels were all that
needed warming was wrong: most of the time goes to compiling their callers, the scan and the gate. The site does not wait
for it, and it touches no real row, so it precomputes nothing.

**Since.** `0091` rewrote the warm-up, whose table had drifted from the stored ones.
