# The stacked kernels

Component: scan. Status: current.

**Problem.** `0002` timed 80 jobs on all rows, on heap arrays. The burst has about 55 jobs on board, in 20
cohorts of which half have one job, and its rows are in mapped files.

All figures are for one thread on a machine that other work kept busy, so only figures taken side by side compare.
The mix is 15, 8, 5, 4, 3, 3, four times 2 and ten times 1 jobs, on cohorts from all rows down to a tenth. The
variants in the tables were prototypes, and were not committed.

**Where the rows lie.** One pass over 262,144 by 400, tiles of 128 rows, best of 12.

| The kernels read | Copy | X·w | X'r | GFLOP/s |
|---|---|---|---|---|
| the mapped file | | 203 ms | 127 ms | 35.1 |
| an aligned copy, off the heap | 49 ms | 146 ms | 114 ms | 37.5 |
| a copy in a Java array | 92 ms | 149 ms | 130 ms | 31.4 |

The guess was that the copy would lose. It does not: the first kernel to touch a row waits for memory just as long.
**Chosen: the aligned copy**, because a copy can also be padded, centred and cleaned (`0016`). Tiles of 64, 128 and
256 rows gave 17.7, 18.3 and 19.1 GFLOP a processor second through the whole evaluator. It is 256.

**The shape of a block.** Vectors run along the columns, so a cohort is a list of rows and a stack of any height
fills them. On a tile in cache, in GFLOP a processor second:

| X·w | | X'r | |
|---|---|---|---|
| 4 rows by 4 or 2 jobs, padded | 30 | 4 or 2 jobs by 40 columns | 44 |
| **4 rows by 4, 3, 2 or 1** | 34 | the same by 4, 3, 2 or 1 | 42 |
| 4 rows by up to 6 | 31 | that, with **64 rows at a time** for tall stacks | 46 |
| rows outermost | 32 | streaming the sums through memory | 43 |

**Bounds checks** were what kept X·w behind. As a share of the rate of X'r in the same process:

| | |
|---|---|
| plain | 0.66 to 0.73 |
| a stride that the compiler cannot see; a second counter; int offsets | 0.62; 0.68; 0.59 |
| a slice for each row | 0.77 to 0.88 |
| checks switched off for the whole JVM | 1.00 to 1.12 |
| one unbounded segment over all memory | 0.99 |
| **a slice of constant size for each row, and a masked column** | 1.06 to 1.08 |

The last is as fast as the two unsafe ones, and a site runs an untrusted party's fragments. It came in with
`ae5eef4`, and with the finer blocks it took the evaluator from about 19 to about 21.

**A trap.** One loop with ten loads and six stores through a small helper ran out of the compiler's room to inline,
and boxed its vectors: 2.0 µs and 9,600 bytes a call. As four loops it takes 0.43 µs and allocates nothing
(`98fd495`). Run `ScanKernelBenchmark` with `-prof gc` after changing a kernel.

**Where that left it.** `ScanBenchmark 150000 2 55 20 22`, then with this mix, gave 21 to 24 GFLOP a processor second with the gate and
careful sums, counting only the cohorts' rows. Under a like load, OpenBLAS on one block of 512 rows in cache gave 39
for a stack of 80, 12 for 15 and 21 for 4. The profile: products 54%, the copy 18%, element-wise work and gathers
about 12%, the gate about 5%.

`0021` goes on from here.
