# Spend the proof's room

Component: scan. Status: current.

**Problem.** The burst's descents were proven to 0.8e-10 to 3.7e-10, of a tolerance of 1e-9. Unused room is arithmetic that the lenders need not do.

All figures are counts, from the real guesser and skeletons on 960,000 generated rows of 331 columns. Means weigh five loops as the burst does.

## The rank of the points

The proof charges for a gap's second difference, and for what the Hessian makes of it. `Skeleton` had limited every gap as if it changed sign at each step. It now adds up what the proof will.
The Hessian is taken at the root mean square of its eigenvalues, bounded from the largest and the trace. The table was made with a quarter of that.

| | Plain, step 0.025 | Plain, 0.055 | Nesterov, 0.7 | Heavy ball, 0.6 | Heavy ball, 0.83 |
|---|---|---|---|---|---|
| A limit on each gap | 25 | 28 | 42 | 42 | 82 |
| **On the defects, at the same 6e-11** | 21 | 23 | 35 | 34 | 70 |
| At 2.5e-10 | 20 | 22 | 33 | 32 | 64 |
| The residuals' rank | 32 | 33 | 55 | 53 | 112 |
| With four times the misfit | 32 | 33 | 52 | 51 | 104 |

So more room buys little for either skeleton, and they keep a sixteenth each.

## The guess

| | Passes | Points |
|---|---|---|
| A target of 6e-11 | 6.0 | 69 |
| 4e-10 | 5.5 | 61 |
| That, in blocks of eight points | 5.5 | 64 |
| and with passes that leave 1%, or 0.03% | 5.5, 5.5 | 63, 69 |
| 6e-11, with each pass's points moved into fewer directions | 6.3 | 77, of rank 59 |

The true miss was at most two thirds of the target here, but on a loan tape one proof came to 9e-10. The guess now gets 3/16 of what rounding leaves, which by these rows saves about 7% of its points.

**Wrong guesses.**
- That a pass's points could be moved by 3% of the path's present error, to share directions. The scores got cheaper, and the next passes took it back.
- That the schedule had slack. It has none: the first fifteen or so steps are nearly independent, since a few eigenvalues are 10 to 60 times the rest.

**Not built,** by arithmetic. A sample of the rows cannot help, since what the Gaussian model misses is the rows' own sampling noise. Single precision has 15 to 100 times too much noise.
Differences from anchors need three or four anchors in double precision in each pass of twelve points.
