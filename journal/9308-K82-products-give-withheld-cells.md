# K82: A solver's products gave the withheld cells of X'X

Component: disclosure. Status: current.

**Found by:** the work on [8200](8200-products-from-the-span.md). It was a known issue.

**How it showed.** The products of conjugate gradient span the columns that a table withheld. If two columns shared one row, that gave a borrower's amount.

**Cause.** The gate judges a product's own cells, each of which rests on all the rows. Under approvals `mixesRarePair` looked at some polynomials, in all the rows, and not under a filter or in a logit.

**Fix.** In part. Under approvals, [the rule of cells](9300-one-rule-for-cells.md) counts every pair beneath a product, within the script's filter and in each part. A product with a thin cell of an amount is refused, so there is no such cell to work out.

**Still open.** Products give the count of the few rows that two flags share, by the rule's exemption. Where any script is admitted they give amounts too. The coordinator still completes a table from products ([8200](8200-products-from-the-span.md)).
Removing that would hide nothing, since it would then ask for more products, from which the same cells follow.

**Test.** `CellRuleTest.aSolversProductUnderAFilterIsJudgedInTheFiltersRows`. The two open forms are marked in `CellRuleTest` and `WithheldCellsTest`.

**Cost.** The burst's jobs leave out more columns: see the rule's entry.
