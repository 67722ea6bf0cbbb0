# X13: the histograms of a column and its logarithm count the rows between their edges

Component: library. Status: current.

**Found by** an independent model-run test of the fixed tree, as a lead.

**How it shows.** An edge of `log(debt)` lies a few rows from one of `debt`. The two counts tell how many borrowers have a debt in that narrow range, and nothing else of them.

**Cause.** The site judges a curve's edge in its base's tree only if the base's number is the rounder. Otherwise the curve has a tree of its own.

**Open.** No fix was built. The site could judge every such edge in the base's tree, which is one condition less in `Splits`. But then no round edge of a curve passes.
So `histogram`, `describe`, `psi`, medians and clips must first take their bins from the base, as weights of evidence do.

**Test.** `LibraryBinsTest.theHistogramsOfAColumnAndItsLogarithmDifferByNoFewRows`, which is expected to fail.
