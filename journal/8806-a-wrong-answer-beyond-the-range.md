# A wrong answer beyond the range of doubles

Component: accuracy. Status: record.

Two fresh runs of the fuzzer on `9329e27b6`, of 5,000 scripts each from the seeds 31,870,000 and 32,980,000, refused 1.6% and 1.7% of the stable scripts. The runs of [7802](7802-E50-a-tie-of-zero-eigenvalues.md) refused 1.4% and 1.3%, on other seeds.

One answer was wrong, at seed 32,982,088, with `gram=scan`. Terms near 1e284 cancel, the remainder's squares overflow or do not, and the script tests for that. NumPy's own result moves by as much, so the job should have been refused.
It is not mended, has no test, and was not replayed on older code.

```r
mixedA = read("mixedA_164910")
v1 = mixedA[, 6]
v4 = mixedA[, 3:6]
v5 = 1e+279 * mixedA[, 2]
v6 = ((v4 - mean(v4)) - (((t(v1 * v5) %*% v1) - 2.34e+284) %*% matrix("-1.06 -0.435 0.935 -0.333", rows=1, cols=4))) - matrix("-4.494399999987177e+281 -1.844399999994737e+281 3.964399999988689e+281 -1.411919999995972e+281", rows=1, cols=4)
v7 = t(v6) %*% v6
v8 = ifelse(abs(v7) < Inf, v7, 1)
write(v8, "out1")
```
