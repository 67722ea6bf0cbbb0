# LK6: A ridge gave a sum over three rows

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** Ridges of `arrears`, its square and its root on `guaranteed` gave the three amounts that the two columns shared.

**Cause.** `RarePair` asked for 3 shared rows, whatever the threshold, since 50 would have refused many fits and nothing could repair them.

**Fix.** `RarePair` is deleted. Under [the rule of cells](9300-one-rule-for-cells.md) the cell needs the threshold, and the library leaves the later column out.

**Test.** `CellRuleTest` refuses such a cell at 1 and at 49 rows in a gradient and in a solver's product, and answers it at 0 and 50. The first case passes.

**Cost.** Fits on sparse amounts lose columns at small lenders.
