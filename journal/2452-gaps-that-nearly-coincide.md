# Two columns whose gaps nearly coincide give a whole row

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** The `(missing)` bins of two groupings had 600 and 601 rows.

**Cause.** `NearCopies` compares values, and never the sets of missing cells.

**Open.** No fix was tried. Columns from one source often have such gaps, so refuse the later column's test for gaps, and not the column.

**Test.** `PartRuleTest.theGapsOfTwoColumnsMayNotNearlyCoincide`, which is expected to fail.
