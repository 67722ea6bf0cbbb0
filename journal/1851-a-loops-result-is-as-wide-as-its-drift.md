# A loop's result is as wide as its drift

Component: accuracy. Status: current.

**Problem.** A loop cuts ranges back to 2^-44. So a value that drifts by 1e-4 left it with a narrow range, and a cap could hide the drift from every run ([1830](1830-a-second-search-for-wrong-answers.md#a-cap-after-conjugate-gradient)).

**Decision.** Each perturbed run keeps the values that it computes in a loop and uses outside all loops (`LoopResults`). The replay widens such a value, cell by cell, to eight times the furthest run's distance (`LoopCut.afterLoop`).
Every later clamp, jump or pole then sees it, at the centre and in the rows. It takes no further run.

| Choice | Why |
|---|---|
| Match by instruction, and take the nearest value | runs take different numbers of turns, and settle their values in different orders |
| A margin of 8, not the outputs' 30 | ranges forget that errors are related, and `A %*% w - b` is often tested after a loop. No other margin was tried |
| Leave alone what has fallen under 1/64 of its peak | a last residual differs wholly between runs, yet `rr <= tol` holds in each |

| Wrong, of 16 books with a singular system | Before | Now |
|---|---|---|
| A cap on the number, on the vector, or in the rows | 3 each | 0 |
| The cell is taken, scaled and capped inside a later loop | 3 | 3 |

On the regular systems, eight uses of the solution and the residual completed on all 16 books, before and after.
A ninth, `rr <= 1e-26`, was refused on none of the books before, and on two and on one in two later tries. In the try whose message was read, a perturbed run had refused it, and this change does not alter those runs.

A chaotic value that nearly always picks one result is now refused too, if it is used between its loops. `test_ties.py` had held that script as a miss.

## What remains

A result that is used only inside a later or an outer loop is not widened. That would give each warm start the drift of the last fit, and leave the next one's first tests undecided. It was not tried.
Nor is a residual widened that a script scales up and caps.

**Test.** `KeptIterateTest`.
