# Weights in the dispersion and in the classes

Component: library. Status: current.

**Showed.** With three rows in four of weight 0, standard errors were half those of R's `lm` and `glm`. `class_weight="balanced"` counted
rows, so beside `sample_weight` the classes did not weigh the same. A sibling turned up in a sweep: rows of weight 0 with 99999 in a column
made a Poisson fit fail with "no convergence", since zero times an overflow is NaN. In other families they cost three to four digits, through the
centre and the spread.

| Option | Verdict |
|---|---|
| Count the rows of positive weight, and change nothing else | mends the dispersion only. The Poisson fit still failed, and a logit's claimed error was 7e-10 |
| Weighted centres and spreads | mends the digits, but not the overflow. Not built |
| Filter those rows out at the top of `glm.dml` | chosen. The Poisson fit is right to 6e-16, and the logit claims 2e-14 |

It costs a weighted fit two or three more round trips.

**A few zeros.** A site with 1 to 49 rows of weight 0 neither counts them nor filters them. They then stay in, which changes no coefficient.
The degrees of freedom are unknown, so a family with a dispersion gives no standard errors. Taking all the rows, as statsmodels does, is nearly right
if every site has only a few. But the refusal does not say so: another site may have thousands.

**Balanced classes** take each class's total weight from one more job, which is asked only if there are weights.

**Tests.** In `test_hard_fits.py`: `test_rows_of_weight_zero_are_no_observations`, and the three after it.
