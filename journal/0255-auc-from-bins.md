# AUC and KS from a few bins

Component: library. Status: superseded by [1775](1775-an-auc-without-bins.md).

**Problem.** A bin needs 50 events and 50 non-events at every lender. With 2,000 rows at the smallest that leaves a handful of bins, and on a test fold only one. The trapezoid
rule on one bin gives 0.5, whatever the model.

**Decision.** The AUC is the events' mean rank, by Mann and Whitney. Ranks are known at the edges of the bins without a label, which are much finer, and are interpolated between them.
So each labelled bin gives one more sum, of its events' ranks. A rank is off by at most its own fine bin, which gives bounds that are certain. KS is exact at the edges. Within a bin it is
estimated from the logistic curve that has the bin's event rate and mean rank.

| Logit on all raw columns, 14 lenders | AUC | Its bounds | Error of the AUC | Error of KS |
|---|---|---|---|---|
| `credit_data`, 200,000 rows | 0.8345 | 0.798 to 0.869 | 0.00006 | 0.0006 |
| `credit_data`, 2 million | 0.8345 | 0.829 to 0.840 | 0.000002 | 0.001 |
| `HMDA`, 2 million | 0.8309 | 0.824 to 0.837 | 0.00001 | 0.003 |
| `HMDA`, 200,000 | 0.8014 | 0.754 to 0.841 | 0.0002 | 0.012 |
| `lending_club`, 200,000 | 0.7724 | 0.722 to 0.821 | 0.0006 | 0.004 |

The bounds are far wider than the errors, since they allow for all of a bin's rows lying at one end of it. Both are reported.

**Ties.** If a bin is only two scores, the sum of ranks would tell how its events divide between them, and those may be few. So it is not asked where ties are known and the bin has three
fine bins or fewer. At first any tie prevented it, and a scorecard on a test fold came back as 0.5 with bounds of 0 and 1. Where nothing at all can be said, that is now an error.
With four or more tied scores the sum still constrains the split, as the gradient of any fit does.

On a fifth of 200,000 rows, with a single labelled bin, six small models were off by 0.0001 to 0.006, and a column of whole years by 0.015.
