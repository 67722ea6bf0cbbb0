# X7: the bins of two columns that nearly coincide give a whole row

Component: disclosure. Status: superseded by [7401](7401-one-rule-for-two-columns-bins.md).

**Found by** an independent model-run test of [the fixed tree](2458-S12-two-jobs-bins-differ-by-a-few-rows.md).

**How it showed.** The mean income by days late, less that by arrears, gave the one borrower who owed something and was not late. The gaps of `rent` and a level of `home` did the same.

**Cause.** The tree binds one variable. Values are compared with values, levels with levels and gaps with gaps, but nothing across those kinds.

**Open.** No fix was built. `Likeness` could compare each bin with the zeros, gaps and levels of every earlier column, as [it does for gaps](2452-gaps-that-nearly-coincide.md). That leaves two edges of different numbers,
and it refuses more where amounts are sparse, which must be measured first.

**Test.** `PartRuleTest.theZerosOfTwoColumnsMayNotNearlyCoincide`, which is expected to fail.
