# Slower passes at small sites: no gain shown

Component: scan. Status: current.

**Problem.** The burst with seed 9401 made 869 passes over the largest lender, where 310 would do, and read 7.4 TB. The lenders used 12,182 CPU seconds, of which the products need about 4,600 at that machine's best rate.

**Guess.** A loop's pass may be stretched to only six times the reading. A lender of 21,000 rows can then make 18 passes while the largest makes one, each with short stacks, on cores that the largest needs.

**Tried** (`ee6f1e81`). A pass may be stretched to 96 reads while more jobs are away than present, and to six otherwise. The slowest site has most jobs present, so it is not slowed, and the others settle at about half of its time.

80 descents of 80 iterations on the stand-in, seed 9402, once each on 32 hyperthreads with AVX2:

| | p99, s | Passes over the largest | Read, GB | Lenders' CPU, s | Others' CPU, s |
|---|---|---|---|---|---|
| Before | 130.5 | 154 | 1,362 | 3,625 | 69 |
| With it | 147.2 | 120 | 842 | 3,825 | 196 |

It read 38% less, and was no faster. The second run was disturbed more, so the loss is not sure either. It was taken out again.

**What that shows.** In memory, passes are not the bottleneck. Even before, a row was read 2.5 times an iteration, for about 2 µs of its 21.6. The rule may still pay where the disk sets the pace, which was not tried.
