# L16: a subtotal of a few round amounts is imported as a loan

Component: import. Status: superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md).

**Found by** the simulation of [1746](1746-subtotals-and-chance.md). **Still open,** and no reading of the cells can close it.

**How it shows.** 500 multiples of 500 have no key, and one unlabelled line holds the sum of the four above it. It is served as loan 501.

**Why no fix is possible.** The same bytes are an honest book of 501 loans. A rule that refuses the one refuses the other, and such books are common. We drew 2,000 honest columns of each kind with NumPy:

| Refuse a cell that is the exact sum of | Column | Honest columns refused |
|---|---|---|
| the four above it | 500 multiples of 500, up to 29,500 | 538 (27%) |
| ten or more above it | 5,000 lognormal multiples of 500 | 1,415 (71%) |

So the evidence must come from outside the file. `rows` is that evidence, and is checked. Asking for it always would close the bug, and make every plain keyless export need a setting.

**What was narrowed.** A label or an unusual gap on the line now counts as evidence, in any language ([2305](2305-I5-summary-lines-become-loans.md)). Each publication prints the rows that it read.

**Test.** `SubtotalsTest.aSubtotalOfAFewRoundAmountsStopsTheImport`, which is expected to fail.
