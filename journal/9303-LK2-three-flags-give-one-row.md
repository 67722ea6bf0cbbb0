# LK2: Products gave the row of the one borrower with three flags

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** A ridge of `watched * income` on `restructured * guaranteed` gave one income to the cent, though each two flags shared over 50 rows.

**Cause.** `RarePair` counted only pairs of stored columns, and centring hid the cell from the gate.

**Fix.** Under [the rule of cells](9300-one-rule-for-cells.md) a product's classes are multiplied out, so the cell of three flags and an amount is counted. The products [must be listed](9301-a-product-with-a-flag-must-be-listed.md).

**Test.** "three flags" in [`test_cells.py`](../verification/tests/privacy/test_cells.py), and `CellRuleTest.centringHidesNoCellOfThreeFlags` at 0, 1, 49 and 50 rows. The first case passes with the products listed and without.

**Cost.** None beyond the rule's.
