# E7: `cov` took weights of another shape

Component: language. Status: current.

**Found by** an independent model-run test of the built-in functions.

**How it showed.** `cov(x, y, as.matrix(2))` was 1.8e13 for -20.6.

**Cause.** A function of the prelude is plain DML, whose operators repeat a small operand. The weight was repeated in the sums, and not in their total.

**Fix.** Each function of the prelude with two matrices was read, and the doubtful ones were tried.

| Function | Took | Now |
|---|---|---|
| `cov` | one weight or value for all rows; two columns of weights | `SCRIPT_ERROR` |
| `confusionMatrix` | one label for all rows | the same |
| `mse`, `rmse`, `mae` | a column and a row, and compared every pair | the same |
| `scaleApply`, `normalizeApply`, `pcaTransform`, `pcaInverse` | one column and the centres of many | the same |

The others pass their operands to a product or to `table`, which refuse a misfit. A mistake of shapes inside the prelude now names the function that the script called.

`cov` compares shapes with `cbind`, since `nrow` of a cohort would cost a round trip, and a count that older approvals lack.

**Cost.** `mse` and `mae` of a cohort wait for its count if the two have different widths.

**Test.** The last cases of `meanings.dml`.
