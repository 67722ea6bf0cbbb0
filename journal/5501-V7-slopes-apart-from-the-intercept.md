# V7: slopes are checked apart from the intercept

Component: accuracy. Status: current.

**The problem.** An output's error is relative to its norm. A fit wrote one table, with the intercept and the standard errors. Slopes on dollars are about 1e-4 and an intercept about 1, so the slopes could lose four digits unseen.
A ridge on a total that is off by 1e-7 returned slopes that were 1.6e-8 from those of exact arithmetic. With a label near 1e9 and two close columns they were 8.6e-8 from them.

**Options.**

| | Outcome |
|---|---|
| Judge each cell by itself | Refuses every coefficient that is zero |
| Split `coefficients` into two outputs | Breaks recorded scripts' readers and stored jobs, which name it |
| **Write `slopes` as well** | Chosen. It costs no round trip, and the client's attributes and saved models are as they were |

`glm`, `ridge`, `crossfit` and `logistic_descent` write it. `ridge_cg` has no intercept, and `select` writes no coefficient. Without a Hessian, the distance between the two descents is also measured for the slopes alone.
The intercept is not judged alone, since it is often zero.

**What it broke.** Slopes that are all zero are now an output that is only rounding, so a constant label, or one that a balanced design makes unrelated, would be refused. The GLM had set *all* coefficients to zero where they were
under 1e-12 of a score. That rule was itself wrong: least squares centres its label, so a weighted ridge with a penalty of 1e19 got slopes of zero. The rule now asks whether the slopes' *pull*, which is their size times
the curvature with the penalty, is rounding. A penalty does not change that. A constant label under weights was still refused, since its unit of measure was rounding. It now takes the path of other families' constant labels.

**Cost.** A fit whose slopes have under nine digits is refused, where its intercept used to carry it. A proof of `logistic_descent` has less room where the intercept is the larger part.

**Tests.** `test_slopes.py`, and `test_procedures.py` for the descent.
