# X5: two cohorts differed by a few rows in a bin or a flag

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library and approved scripts.

**How it showed.** Subtracting two cohorts' answers gave totals over 12 to 23 rows, the income of the one flagged short loan, and through `validate` one income between two models' edges. A threshold of 500 changed none of that.

**Cause.** The guards wanted 3 or 10 rows whatever the owner had set, and counted only the bins that the script probed.

**Fix.** Under [the rule for parts](2450-every-sum-is-judged-in-each-part.md), every test, flag and sparse column of a sum needs the owner's threshold in each part. That includes a model's bins beneath its score, and values that the site has kept.

**Tests.** `aBinNeedsTheOwnersThresholdInEverySegment`, `aFlagIsSeenThroughItsCentring` and `aModelsBinsCountBeneathItsScoreAndWhenTheyAreKept` in `PartRuleTest`, and `test_library_parts.py`.

**Cost.** A cohort's bins are those that its site's smallest segment allows. A model that was fitted on all rows may get no exact loss in a segment.
