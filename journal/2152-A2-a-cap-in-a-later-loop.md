# A2: a later or outer loop capped a result that had few digits

Component: accuracy. Status: current.

**Found by** the work of [1851](1851-a-loops-result-is-as-wide-as-its-drift.md), which left a test that was expected to fail.

**How it showed.** After conjugate gradient on a singular system, `for (j in 40:41) B = min(1e20 * w[j, ], cap)` returned the cap. So did a cap in a loop around the solver, and one in the solver's own loop.

**Cause.** A loop's result got its measured range only where its user was in no loop. Everywhere else the range was cut back to 2^-44, and all the perturbed runs could end beyond the cap.

**Fix.** It has two parts.

- *Ranges.* Each value knows the loops that were running when it was made (`LoopNest`). It is widened for any user for which its loop has ended. The runs' results are paired by the outer loops' turns and the items of `lapply`. The sites check a late turn that broadcasts such a value. Two uses are spared: the start of a later loop, and a result that an outer loop feeds back into the same inner one.
- *A run across the bound.* Every run notes what each central `min` and `max` in a loop cuts off (`Clamps`). If that is within eight times its drift of the bound, one more run takes it across. This covers the spared uses and a cap in the loop itself. An iteration that corrects the drift also corrects that run, so it is not refused.

**Tried.**

| Attempt | What went wrong |
|---|---|
| Widen the start of a later loop too | `LuckyAgreementTest`: a chaotic value that a second loop contracts to one point was refused |
| Widen in every outer loop | Newton's method with conjugate gradient and a limit on its step was refused in 3 of 8 jobs. A kink is never forgotten, though the next step corrects the drift |
| Move a clamp's operand by its last drift in every turn | All 16 such jobs were refused: `1 / norm(step)` ends as a huge number that is only rounding, and went negative. A value is now moved only near where it was measured, and keeps a sign that all runs agree on |

**What remains.** A clamp *in the rows* on a result that the outer loop feeds back: `KeptIterateTest.soIsOneInTheRowsIfTheOuterLoopFeedsTheResultBack` is expected to fail. The second attempt above is its cure.

**Cost.** A copy of each clamped matrix in a loop, up to 16,384 cells and the last turn for each clamp, which counts as the job's memory. One more run where a bound is within reach: in four of those Newton fits, 189 round trips for about 173.

**Test.** `KeptIterateTest`, from `soIsSuchACapInALaterLoop` to `anOuterLoopThatGoesOnFromAnInnerOnesResultMayCapIt`. The first two once took their cap from one book and their rows from another, and one passed by luck. Both now come from one book.
