# One small register block builds X'X

Component: scan. Status: current.

**Problem.** The burst asks for 20 cohorts' tables, 11 times the rows in all, at 161,000 flops a row.
The share-nothing mix asks for 120. The kernel must be near OpenBLAS, on AVX2 as well.

**Measured.** One thread, 408 packed columns, the upper triangle, best GFlop/s in 1.2 s on an idle machine. "Aligned"
means that the panel began on a cache line.

| Block (columns x vectors) | 128 rows a panel | aligned | 256 rows a panel | aligned |
|---|---|---|---|---|
| 4 x 3, heap arrays | 97 | 108 | 66 | 98 |
| 4 x 4 | 100 | 110 | 69 | 101 |
| 8 x 2 | 103 | 104 | 100 | 104 |
| 8 x 3 | 106 | 108 | 91 | 99 |
| 4 x 3, native memory | | 59 | | 58 |
| 8 x 3, native memory | | 74 | | 74 |

With a `long` loop over slices, native 8 x 3 reached 109 but native 4 x 3 fell to 32-43. OpenBLAS, through NumPy's
`x.T @ x` on 2,048 x 400, took 2.2 µs a row with its packing: 74 GFlop/s of useful work.

**Decision.** 4 x 3 on heap arrays, 128 rows a panel. It is the only block that fits AVX2's 16 registers, so there is one
kernel, and it is within a tenth of the best. Native memory was too touchy about the shape of the loop. With packing, a
row of 401 columns takes 2.1 µs at best and 2.6 µs at the median on a busy machine.

**Wrong guesses.**
- That long panels were needed to keep the sums in cache. Twenty tables taking turns on one thread were no slower than one
  (2.57 against 2.65 µs a row), and 256 rows overflow the first-level cache.
- That passing the three strips' offsets as variables was free. It cost 2.9 µs a row against 2.1 (`8e97370`).
- That a large array's alignment could be counted on. It can under G1, but small sites run the serial collector.

**Accuracy.** A panel is summed in registers, 64 panels in a thread's share, and the shares with their rounding errors
carried along. A test adds 128 million rows and stays within 4e-15.

**Not built: all rows minus the complement.** By arithmetic it would take the burst's 11 tables' worth of multiplying down
to about 6.3, some 25 CPU seconds. But a cohort's table would have to wait for the table of all rows, its rounding would
depend on rows outside it, and an empty cell would no longer be exactly zero, which the gate relies on.

**Since.** `0092` widened the strips, and gave AVX2 a smaller block.
