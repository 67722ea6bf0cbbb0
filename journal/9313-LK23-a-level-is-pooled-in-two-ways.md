# LK23: A fit and a table pooled a thin level differently

Component: disclosure. Status: current.

**Found by:** an independent model-run test of the rule of cells, before its release.

**How it showed.** One loan of a common level paid a fee. The repaired fit put that level with the first, and `means` with its neighbour, so the two differed by that fee.

**Cause.** Each bin's cells were large. Edges have a tree that keeps any two apart, and levels had nothing like it.

**Fix.** A test of levels fails if it parts a level with a few of an amount's rows from the first level that has enough of them.

**Test.** "a level that is pooled in two ways" in [`test_cells.py`](../verification/tests/privacy/test_cells.py). The first case passes.

**Cost.** Means of a sparse amount by such a text are withheld. The rule does not bind a label's counts, or levels of under 50 rows, so two poolings can still give a level's few defaults.
