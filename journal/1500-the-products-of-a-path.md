# The products of a path

Component: scan. Status: current.

**Problem.** A descent that runs ahead asks each site for about seven passes of 5 to 32 points, and then for one of 300 points, given as two thin factors.
The stacked products of the scan could take those as many vectors, but a proof cannot rest on them: they take a score's shift off afterwards, and add up 2,048 rows plainly.

**Decision.** A path has kernels of its own, on batches of 48 rows.

- Each cell is shifted and scaled as it is copied from the tile's panel, which all the jobs of a pass share. Jobs with few points also share the buffer that it is copied to.
- Scores and residuals are point-major, so vectors run along the rows and five points waste no lanes. Scores are dot products. All else is one kernel of outer products.
- A term is rounded at most 48 times in its batch and 11 times among a dozen batches, and then enters a compensated sum. So a sum is good to 32 last places at any size.

**Register blocks.** GFLOP/s in the cache, on a Zen 5 that other work kept busy, at the median alignment of a heap array. AVX2 is the same processor with `-XX:UseAVX=2`. Ranges are over repeated runs.

| Block | AVX-512, peak 110 | AVX2, peak 53 |
|---|---|---|
| Outer products, 4 x 2 | 64 to 70 | **37 to 49** |
| 4 x 3 | **84 to 86** | 21 to 30 |
| 8 x 3 | 106 | 31 |
| Dot products, 4 x 2 | 48 to 50 | **22 to 34** |
| 4 x 3 | 58 to 62 | 24 to 25 |
| 4 x 4 | **71** | 25 |
| 6 x 4 | 82 to 85 | 27 to 28 |

The first version had twelve sums everywhere, although `0022` and `0092` had found that they spill under AVX2. The larger blocks for AVX-512 were left out: they need
second kernels for the remainders, and the burst is timed under AVX2. Dot products reached 46 to 49 under AVX2 in some runs with a constant stride and no unrolling, but a design's stride is
not constant. Ending the loop on `!=` changed nothing.

**Through the evaluator.** `PathBenchmark`, 331 columns, 16 jobs in a pass, processor nanoseconds for each row and job. Every hyperthread's sibling was busy, so the roofline is
taken at half the peak. The runs were not alternated, and differ by a fifth among themselves.

| | Roofline | Twelve sums | Blocks as chosen | With resting bounds (`1501`) |
|---|---|---|---|---|
| 10 points, AVX-512 | 245 | 580 to 660 | 660 to 720 | 440 to 480 |
| 10 points, AVX2 | 505 | 1,110 to 1,370 | 870 to 950 | not timed |
| 300 points of rank 36, AVX-512 | 2,040 | 3,480 to 4,060 | 3,810 to 4,230 | 3,140 to 4,130 |
| 300 points of rank 36, AVX2 | 4,230 | 7,290 to 8,010 | 5,730 to 6,510 | not timed |

The products take about 60% of a whole path's time. A row's 300 sigmoids take 160 ns at best, or 290 under AVX2. That is a tenth at most, so the library's exponential was kept.

**Open.** One point costs 230 to 280 ns, mostly for the copy, and such jobs are not stacked. Rows of zero weight cost as much as any.
An aligned buffer outside the heap should make the copy and the dot products cheaper, and was not tried.
