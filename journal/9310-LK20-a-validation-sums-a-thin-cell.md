# LK20: A validation summed a cell that every fit is refused

Component: disclosure. Status: current.

**Found by:** an independent model-run test of the rule of cells, before its release.

**How it showed.** A ridge on `secured`, validated on `fees`, gave the one unsecured fee through its squared error. So did a model validated on its own label after an append.

**Cause.** The first version of [the rule of cells](9300-one-rule-for-cells.md) did not split a fitted model's score, on the guess that its cells had been judged in the fit. The label and the rows may both be others.

**Fix.** A score's classes meet whatever multiplies it, such as the label. They meet each other only where the score is squared without a link. Its bands make no classes, since their counts are blurred. A label's counts are exempt here.

**Test.** "the validation of another label" in [`test_cells.py`](../verification/tests/privacy/test_cells.py). Both first cases pass.

**Cost.** Where a sparse amount or a clip has a thin cell with the label, as it may in one month's rows, the losses and the smooth AUC are withheld. Only the bands remain, and a score with one band is refused.
