# The burst, with loops run ahead

Component: benchmark. Status: record.

Seed 9502, on 32 hyperthreads with AVX2, in turn. These runs skipped the pooled batch and the comparison of answers, and gave up on a job after 200 s.

| Code | p99, s | The last descent that ran ahead | The last CG | The lenders' CPU, s | The leader's |
|---|---|---|---|---|---|
| `7846ea31`: loops run ahead | over 200, 189, 185 | 191, 173, 174 | 77, 66, 67 | 5,254, 5,118, 5,022 | 745, 609, 612 |
| With the path's kernels for AVX2, the new scheduler, shared parts of X'X and fewer runs of CG | 150, 163, 146 | 124, 145, 123 | 31, 34, 31 | 4,653, 4,861, 4,498 | 386, 438, 400 |

Those four changes were not timed apart in the burst.

Three descents of 80 were stepped, and so set the p99. Their losses began with the label, which is another dataset ([1635](1635-a-search-for-wrong-answers-from-proven-loops.md)). A trial of 24 descents had shown none.
`bench` now prints how many loops ran ahead.

## With that mended, and the kernels of [1645](1645-where-a-lenders-time-goes.md)

Seed 9504, on the same kind of machine, in turn. Every answer was right, and the pooled batch took 334 s.

| Code | p99, s | Over the pooled batch | Of CG and PCA | Ran ahead | Passes | The lenders' CPU, s | The coordinators' |
|---|---|---|---|---|---|---|---|
| The second row above | 106, 114, 109 | 0.33 | 30, 34, 29 | 78 | 428, 408, 438 | 3,340, 3,483, 3,426 | 396, 439, 389 |
| `f4545238` | 78, 82, 77 | 0.23 | 26, 28, 25 | 80 | 42, 36, 40 | 1,996, 2,106, 2,003 | 345, 343, 321 |

I had put the lenders' missing time down to a hidden pass. Much of it must have been the two stepped descents: a lone stepped job reads the whole table 300 times, and nobody shares that.

`f4545238` still spared CG its further runs, which [was then taken out](1610-a-quadratic-shows-in-its-steps.md). In turn, without comparing answers, the p99 was 95, 81 and 76 s with the shortcut, and 91, 86 and 85 s at `9b46e311`.
That of CG and PCA rose from 34, 26 and 26 s to 45, 41 and 43 s. The passes were 47, 41 and 37.

With AVX-512 NumPy is twice as fast, and Larkspur only half as fast again, so the ratio is worse there. With seed 9505 one descent is stepped: heavy ball of 0.89 on standardized columns without an intercept.
Such coefficients are probably short, and the proof's allowance for rounding is then too large beside them.
