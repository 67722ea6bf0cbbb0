# The same fits under both policies

Component: library. Status: current.

**Question.** Three guards had each changed a model in silence (C1 to C3). The tests missed them because they compared a fit with statsmodels on the model's *own* features. Would a reference that prepares the columns itself find more?

**The test.** `test_both_policies.py` draws 40 fits: one of five estimators, two of ten columns, an encoding, a fill and a cohort. Half come before an append, and half after.
Each runs under an open policy and under the library's, and must equal statsmodels, scikit-learn or NumPy to 1e-9, or be refused by name. Without weights of evidence, the two policies must also agree with each other.
With them the bins may differ, and the reference counts the weights anew in the model's bins.

**Result.** On 5d4a73b1 it fails at the fifth fit, on a fill. Now 26 fits agree and 14 are refused, which is 35%. Four of the ten columns were made to meet a guard, so that is no estimate for real data.

| Refused | Fits |
|---|---|
| A few gaps, whose fill is not the fixed one | 6 |
| A ratio with heaps on its edges | 4 |
| A level with one appended row | 3 |
| A probit on two columns' weights of evidence, by the gate's `NARROW_FILTER` under the open policy | 1 |

The last is a needless refusal. The gate refuses the fit's gradient, probably because `max(s, 0)` in the probit's tail is other than 0 in only a few rows. It was not mended.
