# The first timing of a joined fit, which misses its targets

Component: joins. Status: record.

`bin/larkspur bench logit`, once, on 32 cores that ran all 22 nodes: 2.1 million rows of the dense book, 80 ms, 1 Gbps, four dealers, under the library. The time includes `prepare`.

| Columns | Target | Measured | Wire time at the partner | |
|---|---|---|---|---|
| 21+10, with standard errors | 90 s, and 1.3 times the wire | **165 s, 2.28 times** | 72.5 s for 9.06 GB | 21 passes, of which 5 for the Hessian; error 8e-13 |
| 361+40 | 130 s | **not known** | | The whole run was cut off at 690 s, with the data's generation and the first fit in it |

- The coordinator received 1.3 MB for that fit, which is 4.4 kB for each lender and pass. With 8,000 rows and 3+2 columns it was 0.9 kB. No run has varied the rows alone.
- Two short jobs, one at the lenders and one at the partner, took 0.42 s alone. Beside the fit they took 0.38 s, and at worst 0.59 s. So the fit starves nobody of a link, and nothing was changed for that.
- With X'Z in its first curvature the fit needs 16 gradients. A fit of 17+8 other columns without it took 33 ([5801](5801-one-fit-for-all-runs.md)).

**Where the rest may go.** Nothing was profiled, and nothing was tuned.

1. On 8,000 rows at 80 ms, a fit of 17 passes took 28 s. So a pass has over a second of round trips, in which no link is busy: two TLS handshakes, five swaps in turn, and the pipeline's fill. Connections that last for a stream would remove about half.
2. `CpuThrottle` rests 15 times its work whenever any scan runs at the site. The partner scans its own gradient once for each lender and pass, so a fit may throttle itself. So may the benchmark's short jobs.
3. A lender reads its columns three times a pass, row by row on one thread, after the scan of its own gradient. The largest has 504,000 rows of 361.
