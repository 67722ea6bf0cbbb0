# K19: a remainder must be rounding, and say nothing of the label

Component: library. Status: superseded by [7200](7200-K19-fit-the-remainder.md).

**The problem** ([5520](5520-a-second-reading-of-the-accuracy-changes.md)). Columns counted as exactly dependent if whole multiples of them missed a constant by under 2^-50 of the terms.
Two times in seconds that are a microsecond apart do. Their slopes came out as 6e-8, where exact arithmetic has 1.4e-4.

| Option | |
|---|---|
| Refuse if the remainder would move the slopes by over the tolerance | By the formula of [5500](5500-K19-only-whole-number-relations-are-exact.md), an honest total in cents moves them by 1e-7 with a penalty of 1 on dollars, and entirely on mortgages. All would be refused |
| Sum the remainder exactly, and fit it as a column | Right for the stored doubles, but those same totals would get slopes that only their binary rounding decides. Not built |
| Only ask whether it predicts the label | A microsecond that predicts nothing still decides the slopes, and is four times what rounding leaves |
| **Allow only what rounding can leave, and then ask whether that predicts the label** | Chosen |

**The bound** is now a running one: half a last place for each cell, and two for each product and partial sum, since they were rounded here and perhaps where the column was computed.
For two like columns that is under two last places, where it was up to sixteen. Beyond it the columns are fitted as stored.

**Within it** no size tells data from rounding. So after the fit the remainder is multiplied with the residuals. The fit stops, as undetermined, if that product is over five standard errors
and would move the slopes by a tenth of the tolerance. Before the fit it would not do: the rounding of a rate such as 1.0873 is proportional to the column, and so predicts whatever the column does.
Equal amounts round alike, and on millions of rows any function of a popular amount predicts a little. So for columns of at most four decimals the correlation must also reach 0.1. Relations of whole numbers leave no remainder, and ask nothing more.

**What failed.**

- An exact test for decimals, by `round`. The library's procedures may not round at the sites. `sin(pi x)` serves, to a few last places.
- The planner read the product off X'X, where a remainder is far below the rounding, and the perturbed runs rightly failed. It is now summed from the rows.
- Rows that are filled with means have a remainder that is all alike, and gaps often predict the label. Fading those rows out smoothly was not enough for the amplified runs, so they are masked.

**What it still takes for rounding,** and the manual says so: a last place or two that predicts nothing, which is what rounding is; one that predicts weakly in amounts of cents; and one whose product a site refuses.

**Tests.** `WholeRelationsTest`, and `test_slopes.py` at sites that admit only the library.
