# C1: Gaps were filled with a column's largest value

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** At sites that admit only the library, one lender lacked three cells of `arrears`. `impute="median"` filled every lender's gaps with 3, where the median is 0, and the slope was 0.42 for 0.76.
A flag was filled with false, and an amount with one lender's median.

**Cause.** Two fills of a few gaps give the sums over those rows, so [1761](1761-the-same-rows-and-the-rare-ones.md) allowed one fill that no argument moves. It took the place of the statistic that was asked for, with no word.

**Fix.** The asked fill is worked out as under an open policy. If it is the fixed one, as it often is for a column with a common value, the fit goes on. Otherwise it fails, and the error gives the column, both numbers and `impute="fixed"`.
That setting asks for the old fill, and means the same under either policy. A cohort without gaps needs no fill, so it is fitted and learns none: its model could otherwise be scored on the few gaps of another cohort.

| Considered, and not built | Why not |
|---|---|
| The fixed fill for the few gaps, and the asked one for all others | The coefficients are then near the asked model's, but not within 1e-9 |
| The pooled median of all rows as the one fill, so that the commonest fit is right | Any other lender's append moves it, and a job without the lender that has the gaps takes off the rest |
| Accept a fixed fill that lies within the median's bounds | The two policies would give different numbers, and a fold would be refused by chance |
| A fill of 0 in the reported case | The few gaps lie in the top bin. Beside the bins' sums, any fill but that bin's value shows them |

**Cost.** A fit that keeps a continuous column a number is now nearly always refused at such sites if some lender has 1 to 49 gaps in it, until the analyst gives `impute="fixed"`. Such a column is searched once more.
Under either policy, the mean of a column with a few gaps is still withheld and the median is used, as the manual says.

**Tests.** The first four of `test_guards_refuse.py`, and `test_both_policies.py`.
