# Thirty tasks of a modeller

Component: library. Status: record.

**Problem.** Can a credit modeller work from the documents alone? One who had not seen the project listed 30 tasks, and then tried them at `44023d9`, on `credit_data`
resampled to 2 million rows at 14 lenders. The target was 27. **The first attempt completed 26, and 27 were completed after mending.** No figure was wrong.

Figures were compared with pandas, scikit-learn or statsmodels on the pooled rows. *Exact* means within 1e-9; the worst was 1.2e-14. The rows that a refusal protects were counted at the
smallest lender, which has 20,000.

| | Task | First attempt |
|---|---|---|
| 1 | Load the files, and list columns and types | done |
| 2 | Missing cells of every column | **no**: withheld for `Home`, `Job` and `Marital`, which lack 21, 10 and 3 there. The other 11 are exact |
| 3 | Means, deviations and percentiles | exact; all 45 percentiles within their bounds |
| 4 | Frequencies, with missing as a level | **no**: the same cells join another level |
| 5, 6 | Bad rate, overall and by lender | agree |
| 7 | Waterfall of exclusions | exact |
| 8 | Bad rate by two columns | agrees, but takes a call for each job, and each pools other rare levels |
| 9 | Ratios, with zeros and missing cells | exact |
| 10 | Median imputation, with an indicator | exact |
| 11 | Cap, floor and logarithm | exact, at the estimated percentiles |
| 12 | A 70/30 split | done |
| 13 | Fine classing | exact, for edges near the deciles |
| 14 | Coarse classing at chosen edges | **no**: 0.7 became 0.705, although every lender would count the bins that were asked for |
| 15 | Information values | exact |
| 16 | Correlations and variance inflation of the weights of evidence | exact, by `evaluate`, but two columns had no name |
| 17 | Logit on weights of evidence, with standard errors | exact |
| 18 | Logit on dummies, likelihood ratio and AIC | exact, but the larger model's standard errors were approximate, and off by up to 2.8% |
| 19 | L1 selection | meets the conditions of optimality to 3e-15 |
| 20 | Weighted logit | exact |
| 21 | Points | exact |
| 22, 23 | AUC, ROC and KS | AUC off by 0.00002 and KS by 0.003, within their bounds |
| 24 | Gains by decile | exact for ten bands, but they hold 7 to 20% of the rows. The best decile has 18 defaults there |
| 25 | Calibration and Brier score | exact |
| 26 | Stability of a score and a column | exact |
| 27 | Gini, and observed against expected, in 4 segments and at 14 lenders | totals exact; AUC off by at most 0.0012 |
| 28 | Five-fold cross-validation | done |
| 29 | Cut-off, confusion matrix and swap set | exact |
| 30 | A master scale of seven grades, with expected loss and a back-test | **no**: `validate` moved the edges, and a script was refused. The best grade has 12 defaults there |

Folds are secret, so 12, 28 and the holdout of 22 could only be compared with all the rows' figures. Whoever will not count 8, 18 and 24 gets 23, and then 24.

**Mended.**
- An edge that moves now gives a warning.
- `python.md` has recipes for exact edges, for one's own groups of levels, and for a master scale. With them 14 is exact. So is 30, on all seven grades, but for the back-test, which needs
  the best two merged. The same modeller repeated these two, having by then read the client.
- An error in `evaluate` named line 23 of a script of three lines. It now counts the analyst's own. The page says in what order the features come.

**Not mended.** The refusals in 2, 4 and 30 protect real rows. And `bins=` still moves edges: the smallest lender has 30 defaults between 0.7 and 0.705, so granting both would give two
counts of one column that differ by those ([0254](0254-bins-that-every-site-accepts.md)). The recipe does release such a count, as a `where` always could, and the page says so.
