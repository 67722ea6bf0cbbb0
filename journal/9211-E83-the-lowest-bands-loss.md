# E83: the lowest band's estimated loss, and the AUC of few scores

Component: library. Status: current.

**Found by** `test_rolling_review.py`, in [8804](8804-rare-levels-keep-their-host.md). The AUC's part was admitted in [8000](8000-an-outcome-in-a-scores-bands.md).

**Showed.** The lowest cut-off's loss was 5.2% too low. An AUC of six scores was 0.731 for 0.714. Both were within their bounds.

**Cause.** The estimates took a score for smooth and unbounded. A scorecard has a least and a greatest prediction, and may have only a few.

**Fix.** `_possible.py` works those out from the model. Bands end at the model's own extremes, which narrows the bounds too. A band that can hold only one prediction is tied, and adds nothing to the AUC's doubt.
A band of several scores is still interpolated, so the manual now gives the bounds, and no usual error.

**Tests.** `test_the_lowest_cutoffs_loss_is_as_near_as_the_others` has lost its mark and kept its limit. `test_bands_that_can_hold_only_one_score_give_the_exact_auc` is in `test_estimates.py`.

**Cost.** None at the sites.
