# A standard amount still gives its one exception, by two routes

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** A ridge regression's intercept gave the exception in the reference level. A table of means gave it for a column with four values.

**Cause.** `SummedSets` counts the left-over bin's rows but not its amounts, and takes no column of at most twelve values for an amount.

**Open.** No fix was tried. Both are small changes, but each refuses further fits, which must be measured. Only the second route has a test.

**Test.** `PartRuleTest.anAmountWithFewValuesHidesNoExceptionInABin`, which is expected to fail.
