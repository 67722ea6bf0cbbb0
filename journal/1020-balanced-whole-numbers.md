# Whole numbers that balance (R10)

Component: accuracy. Status: current.

**How it showed.** With a lender's `a` of ±1e10 that adds up to 0, and a partner's `z`, `sum(a + z)` was off by 1e-8. The script rounds `z` in each row at the size of `a`.

**Cause.** A sum of whole numbers is exact, so the coordinator dropped the size that the sites had sent with it. For a zero in a table, the sites sent no size.

**Fix.** `Total` keeps the size of each whole sum that has cancelled, and perturbed runs get it with the reply. `Bilinear`, `SplitTerms` and a sum of all cells
disturb their result by it, unless that is whole too. So `sum(a) + sum(z)` still completes. `MomentSizes` also tells the size of a column whose own sum is zero.
Two such tables can differ in nothing but their sizes, so `SentTables` no longer confirms one for the other.

**Tests.** `ReorderedArithmeticTest.aBalancedTermOfWholeNumbersRoundsThePartners`, `SentTablesTest`, and `MomentTableTest.aColumnThatAddsUpToZeroTellsItsSize`.

**Cost.** Such scripts are refused, since no site can round the rows as they do. There is no new question. A site tells the exponent of a spread in one more case, as it did for a
plain sum of the same column. A stored reply has a new optional field.

**Limit.** Sites tell no size for two columns whose product is exactly zero, since that mostly means that they share no row. The columns' means stand in for it.
