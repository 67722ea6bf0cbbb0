# Ten defaults in a new month stop default models, even of last year

Component: disclosure. Status: superseded by [7000](7000-rolling-books.md).

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** After an append of 1,000 young loans, a logit on earlier years failed, and its error blamed the cohort.

**Cause.** A thin set is refused in any part, also among new rows outside the cohort. `requireClasses` takes any refused probe for a small class.

**Fix.** A `Division` ends with the last batch that has rows of the cohort, and `PartTally` does the same for each set. So a sum that no new row enters is judged just as it was before those rows came.
If a class is thin only in a part, the library asks for its count, and the analyst gets the site's own refusal, which names the batches or the segments as the cause.
A model that has the new month's rows is still refused, since two fits would give the sums over its ten defaults.

**It closed a leak as well.** New rows outside a cohort could fill a thin part. The cohort's sum then left, and the old version's total less that sum gave the few old rows. So passing the sum if either the old or the new table allows it would have been wrong.

**Tests.** `aCohortWithoutNewRowsIsAnsweredAsBefore` and `newRowsOutsideACohortDoNotMakeItPass` in `PartRuleTest`, and `LibraryBinsTest.aBatchWithAFewDefaultsStopsOnlyTheModelsThatHaveItsRows`.

**Cost.** A sum that was refused stays refused until its own cohort gets new rows.
