# Weights and searches on other data

Component: library. Status: record.

**Question.** Do the validators' features give scikit-learn's and statsmodels' numbers on data for which they were not written? The trial had 9,000 made-up loans at three lenders that admit only the library,
with gaps, ties, a level of 1%, a label with 4% of events, and four kinds of weight.

**What held.** The bounds on the AUC and KS held the pooled values in all 23 validations, and the standard errors were within 5% of DeLong's. Unweighted AIC and BIC matched to every digit shown. Three grids matched their cross-validations.
Four models' SQL gave the client's scores in both engines, with gaps, unseen levels, and logarithms of zero and less. Three things were wrong.

**The blur of a weighted validation.** It moved both classes by a few rows of the mean weight. In a sample that keeps every default and one good loan in 30, that is some 70 defaults. A band with 307 showed 224, and one with 416 showed 528.
The AUC was off by 0.007, against 0.0001 without weights. Each class is now moved by its own mean weight. One row's share of a class is then the same as without weights, which saves an aggregate.

**BIC under weights.** It took the sum of the weights for the number of rows. With exposures as weights, a least-squares search took all five columns, of which three were noise. It now counts the rows whose weight is above zero,
as the fit's dispersion does, and takes two. The sum of the weights' logarithms is left out: it is the same for every candidate, and a site might refuse it.
For two classes the weights stay counts, as in statsmodels' `freq_weights` and in the fit's standard errors. The manual now says so.

**A ridge grid was refused** as unstable, at a tolerance of 1e-4 too, though its cross-validation passed. A loss of 4.3 had a range of some tens. The fits had no Hessian, so rounding may decide how many steps each takes.
Each was scored as it ended, and the accuracy check pairs the runs' sums by line and order. So it seems that one fold's loss was compared with another's.

| Tried | Result |
|---|---|
| End a least-squares fit sooner | Still refused |
| Leave out the standard errors | Still refused |
| Score nothing until all the fits have ended | Passes. Chosen |

The pairing in `AggregateHistory` is unchanged, so another script whose calls end in any order may be refused so. The test's folds are new in each cluster, so it need not fail every time without the change.

**Left.** A score whose spread is under 1e-5 of its mean, such as 202,000 give or take 2, gets its AUC from the bins alone: 0.710 for 0.749, within its bounds. A flag with few defaults has bounds of 0.38 to 0.89, though its AUC is right to 0.001.
