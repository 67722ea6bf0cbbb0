# C3: A one-hot fit merged a large level

Component: library. Status: current.

**Found by:** a model-run check of monthly appends ([1880](1880-bins-with-rows-in-every-part.md)), and again by an independent model-run test of the client.

**How it showed.** After an append of 60 loans with one on a trailer, all 619 trailers shared the coefficient of houses: a default rate of 0.29 for 0.51, with no warning.

**Cause.** A level with one or two rows in some segment, fold or append joins the largest. The fit took the merged bins for its features. The same befell a number with few values, and a bin of missing cells.

**Fix.** Keeping the level would give that row away, so the fit fails and names the levels. `mergedLevels` finds those that share a bin although the cohort could count each. A level that the cohort lacks, or that is pooled under any policy, refuses nothing.
`merge_levels=True` asks for the merge. `min_frequency` could not serve for that: it pools rare levels with each other, and such a pool, less one of its levels, gives the thin one.

`woe`, `means` and a fit on weights of evidence choose their bins and show them. They go on, with a warning that names the levels. To refuse them would end most scorecards after an append.

**Cost.** The refusal, until a larger append hides the row, and one probe where bins were merged. The intervals of a continuous column are still coarser at such sites than under an open policy, within "at most `bins`".

**Tests.** `test_levels_share_a_coefficient_only_if_the_analyst_allows_it`, and for an append `test_both_policies.py`.
