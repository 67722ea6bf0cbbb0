# K18: The AUC of a score that hardly varies was far off

Component: library. Status: current.

**Found by:** an independent model-run test of the validators (entry 1840).

**How it showed.** A score of 202,000 give or take 1 had an AUC of 0.703 for 0.715, between bounds of 0.61 and 0.80.

**Cause.** The smooth sums standardize the score. That magnifies the rounding of its mean, so below a spread of 1e-5 of the mean they were not tried, and only the bins were left.

**Fix.** A stored score is centred and scaled by numbers of a few bits, which are the same in every engine. The same score now has 0.71525 for 0.71524, between 0.700 and 0.730.

**What is left.** A model's or a formula's score has rounding of its own, so one that hardly varies still takes its AUC from the bins. A rare flag has bounds as wide as 0.08 to 0.99, though its AUC was right to 1e-7:
no sum that a site releases shows that its rows tie. Both are reported with bounds that hold. An exact AUC needs the rows' order, which promise 3 keeps at the sites.

**Cost.** None for other scores.

**Test.** `test_a_stored_score_that_hardly_varies_is_ranked_as_closely_as_any`.
