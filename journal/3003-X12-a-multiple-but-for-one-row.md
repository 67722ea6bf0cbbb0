# X12: a column that follows from others in all rows but one

Component: disclosure. Status: current.

**Found by** an independent model-run test of the rule for parts, as a lead.

**How it showed.** A fee was 1.75% of the income in all rows but one. Both sums left, and gave that row's discount.

**Cause.** `NearCopies` looked only for equal cells.

**Fix.** `Proportion` also counts the rows that are off the usual ratio, allowing for cents. The later column is then a near copy, and `publish` says so.

**Test.** `PartRuleTest.anAmountMayBeAShareOfAnotherInAllRowsButNotInAllButOne`.

**Left open.** A proportion within one part. A version of `Likeness` with it was written and taken out: it needs four times the memory, by estimate 65 MB for each of four readers at 400 columns.
And a total that misses its items in one row. That asks for a combination of the columns with few cells other than 0, for which no general method is fast. One row alone would show as a leverage of 1, at two passes over X'X for each part.
`aTotalMayNotMissItsItemsInOneRow` is expected to fail.
