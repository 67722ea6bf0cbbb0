# What the rule on thin cells costs a modeller, with its repairs

Component: library. Status: record.

**Question.** With lenders of 21,000 rows and more, do [repaired fits](9410-repairs-for-thin-cells.md) keep nine tenths of their columns, and lose under 0.005 of AUC? And how many everyday calls are refused?

**Method.** A local cluster under the library, with two lenders of 21,000 and 42,000 rows of the tape, 60 of its columns, and defaults thinned to 3%.
Four draws of ten columns, each with three dense amounts, of those that both lenders sum alone. The AUC is that of 97,000 further rows. *Before* is the same build without the rule and the repairs, with the label undeclared.
The machine was overloaded, so eight draws were cut to four, and some fits were not reached. **These are few draws.** It was measured before the rule came to judge a product's gaps, two-valued numbers and a validation's cells.

| Fit | Fits | Repaired | Columns kept | AUC lost: mean, worst |
|---|---|---|---|---|
| Logit | 4 | 3 | 92.5% | 0.0010, 0.0020 |
| Logit, three splines | 4 | 3 | 92.5% | 0.0004, 0.0019 |
| Logit, weights of evidence | 4 | 0 | 97.5%, as before | 0 |
| Logit, one-hot in five bins | 4 | 4 | 97.5% | **0.0084, 0.0137**, in the two that had finished before |
| Logit, `winsorize=0.02` | 4 | 4 | 92.5% | **0.0114, 0.0197** |
| Ridge | 4 | 1 | 100% | |
| PCA | 4 | 1 | 100% | |
| Declared: logit | 4 | 2 | 95% | 0.0009, 0.0020 |
| Declared: splines | 3 | 2 | 93% | 0.0012, 0.0019 |
| Declared: weights of evidence | 4 | 0 | 100% | it gains 0.0066 |
| Declared: one-hot | 1 | 0 | 100% | 0 |
| Declared: `winsorize=0.02` | 3 | 3 | 93% | **0.0116, 0.0197** |

Every kind keeps nine tenths of its columns. **Two miss the aim for the AUC.** A tail of 2% at 21,000 rows has about 13 defaults, so no clip passes, and the tape's heavy tails then sway the fit. A one-hot logit of an undeclared label kept 32 features of 43.
Weights of evidence lose nothing, and had the best or nearly the best AUC before too.

| Everyday calls | Before | After |
|---|---|---|
| Refused outright: the fits above, `describe`, `information_values`, `correlation`, `means` by a column | 0 of 42 | 0 of 59 |
| Cells of `correlation` that are NaN | 1.5% | 2.5% |
| Cells of `means` by a column that are NaN | 45% | 55% |

The last row overstates both, since each column has bins of its own, and is NaN in the others' lines.

On the seven lenders of `test_model_development.py`, its test that under a tenth of everyday calls are refused still passes. Its logit on 13 columns took 23 round trips where the test allowed 20, and the repair now reuses its first verdicts.
At a lender of 312 public loans, an undeclared logit loses the flag `Records`.
