# A monthly refresh gave away the one borrower who had left

Component: disclosure. Status: superseded by [7000](7000-rolling-books.md).

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** A book was published less one row, with three of five columns changed in all the others. Means before and after gave that row's income.

**Cause.** A row that differed in most cells counted as new.

**Fix.** It counts only if all its cells differ. So a refresh now waits for new rows, as a correction does.

**Test.** `PartRuleTest.aRefreshOfMostColumnsHidesNoErasedRow`.
