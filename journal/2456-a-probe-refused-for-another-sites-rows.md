# A probe of one lender was refused for another's rows, and the fixed fill moved

Component: disclosure. Status: current.

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** With a fold in `where`, the fill of one gap was another lender's median. Two analyses gave that borrower's income.

**Cause.** A site counted its own rows for a fragment that named only other sites.

**Fix.** It counts nothing for such a fragment, which costs nothing.

**Folds and segments moved it too.** The fill came from the largest lender whose gaps were few in one of the job's parts, and finer parts made that another lender. The choice now looks only at each lender's whole book and its batches.
If no lender's gaps are few there, it is the smallest lender that has any.

**Tests.** `PartRuleTest.aSumOfAnotherSitesRowsIsNotRefusedForThese`, and `LibraryBinsTest.noCohortMovesTheFixedFill`.

**Left open.** The choice of lenders still moves it. A model has one fill, and if two lenders each have a few gaps, no fill that is learned from rows is the same for each alone and for both. The only cures are a constant such as 0, which is no median,
or refusing every such fit. `least_lenders` closes the route. `LibraryBinsTest.noChoiceOfLendersMovesTheFixedFill` is expected to fail.
