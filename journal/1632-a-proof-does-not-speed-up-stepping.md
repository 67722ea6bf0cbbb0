# A proof does not speed up stepping, yet

Component: accuracy. Status: current.

**Problem.** A stepped descent sends each gradient twice, once for the perturbed run. The proof holds for stepped loops too, so I expected it to halve their arithmetic.

It was built: each point went to the sites as a path of one, and a loop with momentum ended with one whole pass for its slopes. `b4dcba69` has it, in `SteppedPath`.

| 200 jobs with 100 stepped iterations on 420,000 rows, in turn | p99, s | The lenders' CPU, s | The coordinator's | Passes |
|---|---|---|---|---|
| Beside a perturbed run | 81, 74, 68 | 1,918, 1,851, 1,693 | 351, 292, 279 | 645, 651, 641 |
| Under the proof | 84, 82, 80 | 1,986, 1,936, 1,914 | 235, 237, 220 | 258, 256, 244 |

Seed 9503, on 32 hyperthreads. The answers were not compared.

A site stacks the ordinary gradients of all its jobs into one product. It does not stack paths, since the stacked kernel lacks the bound on rounding that the proof rests on. So one unstacked gradient costs more than two stacked ones.
A proof that fails at the end also doubles the round trips.

**Decision.** It is taken out. A loop either runs ahead, or is stepped beside a perturbed run. It made 60% fewer passes, so it is worth another try once paths of one point are stacked.
