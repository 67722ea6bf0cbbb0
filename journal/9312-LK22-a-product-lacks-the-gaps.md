# LK22: A product left out the gaps that a fit fills

Component: disclosure. Status: current.

**Found by:** an independent model-run test of the rule of cells, before its release.

**How it showed.** The mean of `score * debt` lacks the rows without a score. A fit with the certified fill has them, and one of those had a debt.

**Cause.** A column's gaps were a class only where they took another fill than the certified one.

**Fix.** In a product of two stored columns, each one's gaps meet the other's classes.

**Test.** "a product lacks the gaps that a fit fills" in [`test_cells.py`](../verification/tests/privacy/test_cells.py). The first case passes.

**Cost.** A product of a column with a few gaps is withheld. A ratio is not judged so.
