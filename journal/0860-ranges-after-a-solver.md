# Ranges after a solver were too wide (R7)

Component: accuracy. Status: current.

**How it showed.** With a raw column of years, `mean(X %*% b > 0.2)` and `round(1000 * X %*% b)` were refused after a least-squares fit: 3 of 13 such scripts on 1.2 million rows.

**Cause.** A range bounds each coefficient by itself, so the scores' ranges did not know that the coefficients' errors cancel. They were 25,000 times too wide.

**Fix.** Before a job is refused, it is replayed with eight samples of all the errors beside the ranges (`SampledRanges`). A cell without a kink is linear in those errors, so the samples'
spread tells its range. They go to the sites with the broadcast values. A range is given up only if it is eight times wider than the samples say.

**Test.** `FittedScoresTest`. On 1.2 million rows with raw years, incomes and amounts, 28 scripts gave the scores of four kinds of fit to thresholds, `round` and clamps. The ranges refused none.
The perturbed runs refused two, of those that go through `inv`.

**Cost.** Such a job takes one more replay and one more round trip, whose pass is about four times as slow as a plain check of ranges. The narrowed range is an estimate and not a bound,
though its samples are drawn from errors of 32 last places.
