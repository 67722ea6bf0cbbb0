# The burst, with loops run ahead

Seed 9502, on 32 hyperthreads with AVX2, in turn. These runs skipped the pooled batch and the comparison of answers, and gave up on a job after 200 s.

| Code | p99, s | The last descent that ran ahead | The last CG | The lenders' CPU, s | The leader's |
|---|---|---|---|---|---|
| `7846ea31`: loops run ahead | over 200, 189, 185 | 191, 173, 174 | 77, 66, 67 | 5,254, 5,118, 5,022 | 745, 609, 612 |
| With the path's kernels for AVX2, the new scheduler, shared parts of X'X and fewer runs of CG | 150, 163, 146 | 124, 145, 123 | 31, 34, 31 | 4,653, 4,861, 4,498 | 386, 438, 400 |

Those four changes were not timed apart in the burst.

Three descents of 80 were stepped, and so set the p99. Their losses began with the label, which is another dataset ([1635](1635-a-search-for-wrong-answers-from-proven-loops.md)). A trial of 24 descents had shown none.
`bench` now prints how many loops ran ahead.
