# Flags that did not help, and what the burst still pays

Component: benchmark. Status: record.

**Problem.** A fifth of the pooled batch needs the nodes' 1,350 processor seconds to come to 1,050. A small lender threw away 231 pieces of compiled code during a burst, half of them
for loop predicates and types that had been guessed from a profile. I expected 3 s a lender from switching those guesses off.

**Measured.** Equal lenders side by side in one burst of 200 jobs, warmed up, each with its own flags. Processor seconds, one run for each size.

| Flags | 42,000 rows | Its optimizing compiler | 63,000 rows | Its optimizing compiler |
|---|---|---|---|---|
| As they are | 39.3 | 5.7 | 52.3 | 5.5 |
| No profiled predicates, and no profiles of types | 38.7 | 5.2 | | |
| That, and less unrolling | 37.3 | 5.3 | 51.3 | 4.8 |
| No bounds checks of vectors, and four times the young generation | | | 51.4 | 5.4 |
| Objects and loops aligned | | | 50.9 | 4.8 |

The 5% of the first run was 2% in the second. None was taken.

**What is left,** from a profile of the full burst on a busy machine:

| The largest lender's samples | | The leader's samples | |
|---|---|---|---|
| The paths' products | 45% | The descents' guesses and proofs | 35% |
| Each job's copy of its rows | 11% | The perturbed runs of CG and PCA | 26% |
| X'X | 8% | Admission | 13% |
| Reading and checking blocks | 4% | | |
| The gate's bounds | 4% | | |
| Sigmoids | 3% | | |

Nothing else passes 3%, and boxed vectors are under 1%. The copy moves about 28 GB/s on each hyperthread, which suggests that it waits for the shared cache.
Without it, and without half of the leader's work, the sum would still be about 1,130. So no local change reaches the aim.

**A wrong guess.** A quarter of the leader's samples lie under the walk over live variables, and I took that for a needless walk. It is where the script's own arithmetic is done.
