# C42: A mode at a higher threshold, and in a tail

Component: library. Status: current.

**Found by** an independent model-run test of the clients.

**How it showed.** With a threshold of 200, after a month that was mostly at 9.9, all three quartiles were 9.9, for 4.16, 6.36 and 8.53. So was the median's fill.
With a threshold of 50 and 28% of the bin hidden under its mode, the 5% quantile was 9.9, for 3.39.

**Cause.** [The check of a mode](2824-C33-a-mode-that-hidden-rows-outnumber.md) sized its sample so that a third of the bin gave 50 rows. A higher threshold never let that sample pass, which read as nothing hidden. And a quantile in a tail is wrong with less than a third hidden.

**Fix.** No script is told a site's threshold, but a site refuses folds that would have fewer rows. So `thresholdFor` asks for the finest folds that 50 allows, and then for coarser ones until they pass. At 50 the sample is the one that it was.
A quantile in the outer third of an open-ended bin is NaN if the hidden rows on that side reach it.

**Checked.** Four lenders with thresholds of 50, 50, 100 and 200 were taken for 50, 50, 98 to 122, and 238.

**Cost.** Two more round trips where rows beside a mode cannot be counted, and one for each further quarter of the threshold.

**What remains.** Where the hidden rows just about reach the quantile, the folds decide between the mode and NaN. In a bin with two edges the mode stays the estimate, within the stated bounds.

**Tests.** `test_nor_is_it_where_the_threshold_is_higher` and `test_the_commonest_value_is_the_median_and_no_quantile_of_a_hidden_tail`, in `test_hidden_rows.py`.
