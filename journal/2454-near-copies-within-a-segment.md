# Two amounts that are near copies within one segment give one borrower's

Component: disclosure. Status: current.

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** Two amounts differed in half the long loans and in one short loan. The short loans' means gave both of its amounts.

**Cause.** `NearCopies` judges only the whole table.

**Fix.** While `PartTally` counts an amount in a set, `Likeness` compares it with every earlier number, in each part. A column drops out of the comparison once 50 rows differ, which for most takes 50 rows.
A sum is refused as `NEAR_COPY` if a few rows differ, and at least a quarter as many agree on a value other than 0.

**Test.** `PartRuleTest.twoAmountsMayNotBeNearCopiesInASegment`.

**Cost.** A copy that is exact in a set is read to the table's end. One test's `bonus` was its `income` but for three gaps, and is now rightly refused by `job`.

**Set aside.** Finding the similar pairs first would take a pass over all pairs of columns, or a sample that can miss a small segment.

**Left open.** Flags and levels are compared only over the whole table. Two definitions of default differ in a few rows of most months, so the same check would refuse the later one as a label.
`PartRuleTest.twoFlagsMayNotBeNearCopiesInASegment` is expected to fail.
