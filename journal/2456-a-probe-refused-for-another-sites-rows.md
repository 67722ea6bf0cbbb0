# A probe of one lender was refused for another's rows, and the fixed fill moved

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** With a fold in `where`, the fill of one gap was another lender's median. Two analyses gave that borrower's income.

**Cause.** A site counted its own rows for a fragment that named only other sites.

**Fix.** It counts nothing for such a fragment, which costs nothing.

**Left open,** by reading and without a test: folds or segments can make a larger lender's gaps few, and so still move the fill.

**Test.** `PartRuleTest.aSumOfAnotherSitesRowsIsNotRefusedForThese`.
