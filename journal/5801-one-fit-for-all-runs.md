# One fit for all of a script's runs

Component: joins. Status: current.

**Problem.** A joined gradient has noise near 1e-12 of the coefficients, and costs 430 bytes a row between the nodes. The accuracy check repeats a script beside perturbed runs.

All figures are for 60,000 rows at three lenders, with 4+3 columns.

| The search is | Gradients | Streams | Outcome |
|---|---|---|---|
| BFGS in DML, checked like any loop | 201 | 10 | refused: a drift of 1.7e-11, times the margin of 300 for long loops |
| One aggregate, `Fragment.LogitFit`, first try | 140 | 7 | right, but each run had a fit of its own |
| The same, with an exact grain | 19 | 1 | slopes within 4e-13 of statsmodels under the library; estimated at 1e-10 |

**Why DML failed.** The noise moves the turn at which each run stops, the check takes that for runs that have parted, and it starts eight.

**The wrong guess.** The columns are centred and scaled by numbers with eight bits, so that every run asks for the same fit. The grain was `2 ^ floor(...)`, copied from `fitGlm`. But the check perturbs a power
unless it is whole, so for any spread under 256 each run had other columns. `2 ^ max(k, 0) / 2 ^ max(-k, 0)` is exact.

**Rejected without building:** rounding each step to a grid so that DML runs agree. With 31 columns and 30 steps, some step would lie on a tie in about a tenth of the fits.

`FitReplies` stands between the job's `ReplyLog` and its `RecoveryLog`. So each gradient is stored, and a new leader replays the search. The start and the curvature are not in the fit's lineage, since they
differ between runs in their last bits and do not decide the result.

**No X'Z, and no fit of the lenders' own.** The first curvature is each side's own correlations. The design's prototype needed 19 to 24 gradients with both, and about 30 with only the lenders' fit, for 31 columns.
Here 13 to 20 were enough for 2 to 8 columns. On the generated tape, with 210,000 rows at 14 lenders and 17+8 columns, the library's fit took 33 gradients and one stream. It was not compared with a pooled fit, and wider books have not been tried. The gain is that a fit needs no masked product, and so cannot be refused for one.

A fit whose columns differ between runs, as with a fill that the script itself computes, is still made once for each run. The library's come from an earlier job, and are the same.
