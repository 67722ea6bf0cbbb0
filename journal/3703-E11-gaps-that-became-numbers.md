# E11: gaps and empty cohorts that became plausible numbers

Component: accuracy. Status: current.

**Found by** an independent model-run test of the language on books with missing cells.

| How it showed | Cause | Fix |
|---|---|---|
| `lmCG` completed with all coefficients zero, and an estimated error of 2e-16, if a label or a cell was missing | `size > enough` is false for NaN, so the loop never began. So it was for an infinite size | It stops and says why. The test comes after the loop, and costs no round trip |
| `as.integer(mean(x))` of a column with gaps was 0, and so was an `Integer` parameter | Java's cast | NaN stays NaN |
| `var`, `sd` and `cov` of an empty cohort were 0, though its mean is NaN | An empty sum was divided by 1 or -1 | They are NaN |
| A weighted variance in `aggregate` was negative, and `cov` had the wrong sign | Weights count rows, and totalled under 1 | They are NaN. An empty group still gives 0 |
| `moment` of several columns pooled them | No test of the shape | It is refused |

**Not changed.** `scale` leaves a column with gaps as it is, and `skewness` pools all cells. Both were read in the scripts that SystemDS 3.3 ships, and are their definitions there:
`scale` replaces a missing centre by 0 and a missing spread by 1 on purpose. A script that is run in both engines must not get two finite answers. The manual now says what they do.

**Cost.** The new NaNs differ from SystemDS, so its comparison in `test_builtins.py` no longer has the variance under tiny weights, which was negative in both. The fuzzer's oracle had the same formulas, and was changed alike.

**Test.** The last six cases of `meanings.dml`, which all failed before.
