# LK3: One call of `means` gave one loan's fee

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** The means of `fees` and of `fees * secured` differed by the one unsecured loan that pays a fee.

**Cause.** An undivided cohort was left to the gate, which exempts a stored 0/1 weight. Nothing counted a factor's zeros.

**Fix.** Both sides of a flag are classes under [the rule of cells](9300-one-rule-for-cells.md), which binds undivided cohorts too. The product [must be listed](9301-a-product-with-a-flag-must-be-listed.md).

**Test.** "a product that leaves out a row" in [`test_cells.py`](../verification/tests/privacy/test_cells.py), and `CellRuleTest.anAmountTimesAFlagLeavesOutNoFewRows`. The first case passes with the products listed and without.

**Cost.** Such a mean is withheld.
