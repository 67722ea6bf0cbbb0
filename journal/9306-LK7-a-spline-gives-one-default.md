# LK7: A spline gave the one default beyond a knot

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** Ridges on `spline(score, 4)` gave the score of the one default beyond the last knot, and with a product for the label, its income.

**Cause.** `ClampedTails` looked only at declared outcomes.

**Fix.** `ClampedTails` is deleted. Under [the rule of cells](9300-one-rule-for-cells.md) both sides of each clip are classes, against any label or feature. The library removes or moves the knot.

**Test.** "beyond a knot" in [`test_cells.py`](../verification/tests/privacy/test_cells.py), which lists the product and fails on `54989138`. The first case passes.

**Cost.** A spline has fewer knots where a tail has few defaults.
