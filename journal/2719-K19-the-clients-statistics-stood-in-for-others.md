# K19: Some of the client's statistics stood in for others

Component: library. Status: current.

**Found by:** a model-run reading of the manual and the journal, and the test of the same fits under both policies (entry 2250).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `impute="mean"` filled with the median | With 1 to 49 gaps the mean is withheld, and the fit fell back in silence | `"mean"` is the mean or an error. The fallback is the default, under the name `"auto"` | `test_a_mean_that_is_withheld_is_not_replaced_by_the_median` |
| BIC under weights of some thousands admits any column | For two classes a weight counted as so many rows | The weights are scaled to a mean of 1, as they were for a number | `test_nor_does_it_for_two_classes` |
| A total of some 150 million that is off from its parts by a cent got the very coefficients of an exact total | What is left of a column counted as nothing under 1e-9 of its spread | The limit is a tenth of a cent, between 1e-11 and 1e-9 of the spread. That fit is now refused, since rounding moves it by 3e-6 | `test_a_total_of_millions_that_is_off_by_a_cent_is_not_taken_for_exact` |
| A fit was refused if a column was constant in the rows of positive weight | Its spread there was rounding, from a pivot that the other rows had set | A column whose spread collapses is zeroed if its least and greatest values agree | `test_a_column_that_varies_only_in_rows_of_weight_0_is_held_at_0` |
| A grid over `l1_ratio` needed one on the model too | The model was checked before the grid was applied | The first candidate is checked | `test_a_grid_over_l1_ratio_needs_none_on_the_model` |

**What failed.** A limit of 1e-12 for all columns refused exact totals. What is left of one is 2e-16, but the accuracy check magnifies rounding past that limit, and so takes the other branch.

**What is left.** A penalized fit still takes a dependence for exact if it holds to that limit in every row. Its predictions are then right, but not the shares of those columns.

**Cost.** Saved models have format 2. Loading one of format 1 turns `"mean"` into `"auto"`, which is what it meant. A fit with rows of weight 0 asks for the columns' spreads twice, in one round trip.
