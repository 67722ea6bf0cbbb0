# What `explain` says of wide jobs

Component: planner. Status: current.

**Problem.** `explain` said 0.8 s for a PCA of 1,600 columns that took 48 ([6803](6803-the-planner-knows-the-widest-table.md)). It priced nothing that a script computes at the coordinator.

| Nanoseconds for the cube of the rows, on one thread | 400 | 1,000 | 2,000 |
|---|---|---|---|
| `eigen` | 1.4 | 0.93 | 1.3 |
| `svd`, not symmetric | 2.3 | 1.9 | |
| `inv` | 1.0 | 1.3 | |
| `solve`, `det` | 0.27 | 0.28 | 0.27 |
| `cholesky` | 0.23 | 0.16 | 0.13 |

The first guess charged those to the script's run and its two perturbed runs. The times fit a fourth run, and an inverse for a solution: by the code, that is the replay that follows ranges, which keeps no decomposition above 512 columns.
The second model was fitted to these same runs, and has met no others.

| 2,000 columns, two sites of 3,000 rows, seconds | Took | Of that at the coordinator | First guess | Now, derived |
|---|---|---|---|---|
| PCA | 80 | 51 | 37 | 43 |
| `solve` | 30 | 25 | 8.0 | 21 |
| Conjugate gradient | 14 | 1.4 | 8.6 | 8.6 |
| Descent | 14 | 0.7 | 12 | 12 |

One run, on four busy hyperthreads, with no warm-up. The PCA's sites, which came first, spent 27 s where about one was estimated.

The sum is added to the plan's time, and not to each alternative's: a constant there would turn clear choices into near ties. Large products at the coordinator are still not priced, and a tall `svd` only by its narrow side.
