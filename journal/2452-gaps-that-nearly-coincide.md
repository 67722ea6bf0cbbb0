# Two columns whose gaps nearly coincide give a whole row

Component: disclosure. Status: current.

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** The `(missing)` bins of two groupings had 600 and 601 rows.

**Cause.** `NearCopies` compares values, and never the sets of missing cells.

**Fix.** A test for a column's gaps is compared with the gaps of every earlier column, in each part, by the same `Likeness` as [amounts](2454-near-copies-within-a-segment.md). The later column's gaps are then summed over by nobody.
Columns from one source often have such gaps, so the column itself stays in use, and its gaps may still be counted.

**Test.** `PartRuleTest.theGapsOfTwoColumnsMayNotNearlyCoincide`.

**Cost.** The library treats those gaps as if they were few: they join a bin, and take only the fixed fill.
