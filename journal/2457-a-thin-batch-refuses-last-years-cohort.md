# Ten defaults in a new month stop default models, even of last year

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** After an append of 1,000 young loans, a logit on earlier years failed, and its error blamed the cohort.

**Cause.** A thin set is refused in any part, also among new rows outside the cohort. `requireClasses` takes any refused probe for a small class.

**Open.** No fix was tried. New rows outside the cohort need no count, since any sum that has them is judged itself; three or more segments need care. The library can tell a batch from a cohort by `probe(M, 0)`.

**Test.** `PartRuleTest.aCohortWithoutNewRowsIsAnsweredAsBefore`, which is expected to fail.
