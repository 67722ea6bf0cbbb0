# A partner's weight beside the lenders' label

Component: joins. Status: current.

Found by [trying the Python client's partner models](1177-leads-across-sites.md).

**How it showed.** A logit on a partner's columns, with a `sample_weight` of the partner's, was `CROSS_SITE_ROWS`. The guide allows it.

**Cause.** Its gradient has the term `t(Z) %*% (w * y)`. No site has `w * y`, and only `t(Z * w) %*% y` was known as a masked product.

**Fix.** `SplitFactors.weightMoved` writes the first as the second. The script multiplies `w` and `y` first, so premises hold both to the safe range.

**Tests.** `ReorderedArithmeticTest.aWeightMayStandBesideTheOtherSitesLabel` and the one after it, and `test_a_logit_may_be_weighted_by_the_bureaus_column`.

**Cost.** The premises' counts, for jobs that were refused.
