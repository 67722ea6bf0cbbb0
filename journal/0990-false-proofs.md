# The ranges proved results that rounding decides (R7)

Component: accuracy. Status: current.

**How it showed.** Some 200 scripts were written so that rounding decides each. About 25 that `83747321` refused were returned once [a proof](../docs/accuracy.md#ranges) could overrule the perturbed runs.
Below, `d` and `e` are zero here and not in every engine, and `u = 1 + d`.

| Cause | Example | Fix |
|---|---|---|
| A proof holds for one path, and only 31 paths were followed. The runs had refused for another | `for (i in 1:12) if (d > 0) k = k + 1`, then `k >= 6` | Once a path rests on a proof, every path is followed or the job is refused (`BothArms`) |
| Two steps on the same inputs were taken for one value if their results had the same bits | `rev(v)` and `v`; `pnorm(d)` and `pnorm(d, sd=0.01)`; a median and a quantile | A step that moves cells is known by their names, and a function by its name and parameters |
| Recipes go by their values' bits, so a rounded value could drop out of a check or get another's range | a filter on `g >= 2 * u` after one on `g >= 2`; `p %*% matrix(u, 1, 3)`; a cell cut from a row | No proof is given if a rounded broadcast value looks like another or like ones, or if a range was found by its value (`ClaimedRanges`) |
| The test's range was dropped if the value that it passed over had failed | `ifelse(d <= 0, A, solve(singular, b))`, and likewise `&` and `\|` | The job is refused if that test is undecided (`Decisions`) |
| A range takes 0 and -0 for one value | `atan(1 / (0 * d))` | No proof is given if such a zero may be divided by (`ProvableSteps`, `RangedRecipe`) |

**Test.** `FalseProofsTest`.

**Cost.** A stable script of these forms is refused if the perturbed runs refuse it, as it was before there were proofs. The fuzzer's test refuses 7 of its 482 stable scripts.

## What remains

Where the perturbed runs agree, nothing is overruled, and two of these can still pass by luck. Each has a script in `KnownRoundingMissesTest`.

- **Many other arms at once.** The paths double with each branch. Refusing whenever some are left out would refuse a loop that clamps each cell of a correlation matrix.
- **The sign of a zero.** Ranges that told it would leave every masked cell of a value near zero undecided. Not tried.

Following paths is slow. Six columns that were each centred and scaled again under `if (mean(z) != 0)` and `if (sd(z) != 1)` took 388 round trips, and 17 before there were ranges.
