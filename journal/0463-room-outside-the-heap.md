# Room outside a site's heap

Component: accuracy. Status: current.

**Problem.** After the final check (`0410`), the scenario `crowd` at size `small` on 32 cores found a site with 1,101 MiB of anonymous memory, where 1,088 are allowed. An earlier run had
reached 1,073, and the next reached 1,108. On eight cores, where the check ran, a site has fewer scan threads.

Native memory tracking showed a full heap of 758 MiB, 202 MiB of buffers, and about 140 for the JVM. We had counted 7 MB for each of the 12 scan threads, but wide products probably take twice that.

| Option, one run of `crowd` each | Peak, MiB |
|---|---|
| Tell the JVM of 12 processors and not 27, for fewer network buffers. This was our first guess | 1,094 |
| and grow the heap later, with `MinHeapFreeRatio=10` | 1,093 |
| or take 32 MiB off the young generation and the heap | 1,067 |
| **Those 32 MiB, and one scan thread fewer** | **1,056** |

The old generation is as large as before, since a smaller one could run out. The checker's limit is unchanged.

**The cost** is within the noise. The burst with seed 8102 ran in turn on 32 hyperthreads, and no answer was wrong:

| | `6f30a8a8` | `3d52038b` |
|---|---|---|
| p99, s | 62.9, 69.5, 65.1 | 66.3, 63.8, 60.2 |
| of CG and PCA, s | 26.5, 29.0, 27.0 | 26.3, 24.8, 24.8 |
| Passes | 52, 45, 49 | 54, 52, 48 |

`6f30a8a8` took 82 s in `0381`, on a slower machine, so only ratios carry over.
