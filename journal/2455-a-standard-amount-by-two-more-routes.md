# A standard amount still gives its one exception, by two routes

Component: disclosure. Status: current.

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** A ridge regression's intercept gave the exception in the reference level. A table of means gave it for a column with four values.

**Cause.** `SummedSets` counts the left-over bin's rows but not its amounts, and takes no column of at most twelve values for an amount.

**Fix.** `SummedSets.addLeftOver` takes each amount that is summed in some bins of a column, and counts it in what they leave over. A column of few values is now an amount too, unless all are whole numbers under 100.

**Tests.** `anAmountWithFewValuesHidesNoExceptionInABin` and `aStandardAmountHidesNoExceptionInTheReferenceLevel` in `PartRuleTest`.

**Cost.** A fit with such a column needs 50 rows, or none, off its commonest value in each level.

**Left open.** Counts and codes are exempt, since a level of 70 rows seldom has 50 off the commonest count, and a refused Hessian ends the fit. `PartRuleTest.aCountHidesNoExceptionInABin` is expected to fail.
