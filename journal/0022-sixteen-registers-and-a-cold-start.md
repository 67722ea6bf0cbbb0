# Sixteen registers, a small cache and a cold start

Component: scan. Status: current.

**Problem.** On an AMD EPYC with AVX2 and 512 KiB of second-level cache, the lenders made about 5 GFLOP a processor
second, against OpenBLAS's 17. All figures below are from the AVX-512 machine with `-XX:UseAVX=2`, under other load.
They show what the registers do, and nothing of the cache.

| GFLOP/s on a tile in cache | X·w | X'r |
|---|---|---|
| The AVX-512 blocks, with 16 and 20 sums | 31 | 25 to 27 |
| 12 sums, which fit on paper | 30 | 32 |
| 12 sums, loop not unrolled | 28 | 34 to 36 |
| 8 sums | 39 | **37 to 39** |
| 8 sums, loop not unrolled | **43** | 27 to 29 |

Twelve sums were the first guess. The compiler moves loads ahead of the multiplications, and the machine code showed two
sums on the stack. Through the evaluator the change is from 14 to 17 or 18. AVX-512 keeps its blocks.

A tile is now 64, 128 or 256 rows, by the size of the cache. On the large cache 64 rows cost 6%. That they win on the
small one is reasoned, not measured.

**A slice for each row was a mistake.** `0021` took one in the inner loop of X'r, to save bounds checks. That is free
only if it is inlined, which it was in `ScanBenchmark` and was not in real sites (`0073`). The benchmark's table was not
mapped. With a mapped table in the warm-up it showed the fault too: 9 instead of 20, and 5 instead of 13 with AVX2.
Telling the compiler the segment's class did not help. X'r now takes no slices, and the benchmark's table is mapped.
After changing a kernel, look at a real site's allocation by class.

**The cold start.**
- Every rider of a first lap found the ranges of all 400 columns, at about 300 ns a row. A cohort's riders now share that.
- The deviations of a standardizing job square a whole view. Copying runs of columns and squaring in place took that
  from about 1,050 to 850 ns a row, which is still some twenty gradients.
- The warm-up left `exp` and the short stacks uncompiled. It now goes on with iterations of a descent, and costs about 9
  processor seconds instead of 5. The first round after it barely improved, from 9.1 to 9.3 against a steady 15, and
  to 11 with `-XX:-UseOnStackReplacement`, which stops each kernel being compiled twice. That flag was tried in two runs
  only, and is not set.
