# Two amounts that are near copies within one segment give one borrower's

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** Two amounts differed in half the long loans and in one short loan. The short loans' means gave both of its amounts.

**Cause.** `NearCopies` judges only the whole table.

**Open.** No fix was tried. Note the pairs that agree in many rows, and count their differing rows as a set in each part and bin.

**Test.** `PartRuleTest.twoAmountsMayNotBeNearCopiesInASegment`, which is expected to fail.
