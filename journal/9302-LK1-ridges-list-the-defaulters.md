# LK1: Two ridges listed defaulters' incomes

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** One-hot ridges of `bad` and of `bad * income` on 100 bins of `age` gave the income of each bin's only default, on a book with nothing planted.

**Cause.** The ridge centres both sides, so every row adds to every cell and the gate passes it. `RarePair` ignored a number's bins, and the library's own probe ignored the label.

**Fix.** The bins, the label's sides and the amount are classes under [the rule of cells](9300-one-rule-for-cells.md), and each edge needs 50 defaults in both its halves. The product [must be listed](9301-a-product-with-a-flag-must-be-listed.md).

**Test.** "defaults in fine bins", "two sets of bins" and "the level that is left out" in [`test_cells.py`](../verification/tests/privacy/test_cells.py) list the product. Each finds a combination on `54989138`. The first case passes with the product listed and without.

**Cost.** At 2% defaults and 6,000 rows a lender, that case's `age` keeps no edge, and the fit is refused.
