# E9: a probit's tail was taken for a filter

Component: library. Status: current.

**Found by** [the same fits under both policies](2250-the-same-fits-under-both-policies.md).

**How it showed.** A probit on flags or weights of evidence was refused as `NARROW_FILTER`.

**Cause.** The normal tail was a product of a function of `max(s, 0)` and one of `max(-s, 0)`. If the only positive score was that of a few rows, such a factor had two values, which is how a site knows a filter.

**Fix.** Both tails are computed from `abs(s)`, and `bySign` chooses between them with two clamps. No factor is flat on one side. The log loss uses the same function. The gate is unchanged.

**Cost.** The library's version changes.

**Test.** `test_a_probit_may_have_its_only_positive_score_in_a_few_rows`.
