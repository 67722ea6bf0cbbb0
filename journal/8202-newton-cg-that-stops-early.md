# E82: Newton-CG that stops early is still refused

Component: accuracy. Status: record.

**The question.** Which honest Newton-CG fits are refused, and can they be returned? 260 were drawn on 8 to 29 related columns, with six outer and six inner stopping rules, and run in process. Each was also run pooled on three other orders of the rows.

| | Fits | The orders differ by |
|---|---|---|
| Returned, and right | 241 | |
| Refused, with no answer to nine digits | 3 | 4e-9 to 5e-5 |
| Refused, within the check's margin of the tolerance | 9 | 4e-11 to 5e-10 |
| **Refused, with one answer** | 7 | 2e-12 to 8e-12 |

The rule of the benchmark's mix `fits`, which solves each step to ten digits and goes on until nothing moves, was never refused: 11 of those draws, and the three fits on the tape that ended in time.

The seven stop before they converge, so their inner loop's rounding reaches the result. The perturbed runs drift by 1e-11 to 5e-10, and a long loop that amplifies errors has a margin of 300, because one script needed 220.

**Tried, and not kept.** In four refusals a run that decides close calls had ended at zero. A residual wandered by a factor of hundreds in a late Newton step, and that factor was then applied to the first test of the first step.
The branch `solvers-wip` applies it only once the runs have parted. Those runs then drift by 1e-8 to 1e-3, in place of 1, and all four are still refused.

**What it would take** is a reach for each visit of a test, and more draws in place of the margin of 300. Both loosen the check, and need the fuzzer's long campaigns. A tight inner bound avoids the refusal.
