# A few zeros under a logarithm

Component: library. Status: current.

Bug N21.

**Showed.** With three zero incomes in 20,000 rows, `log(Income)` had a histogram of one bin, and a fit asked for a wider `where` or for `impute=<a number>`. Neither helps.

**Trace.** The first guess was that the three rows were too few to count as missing. But the column had 1,697 other gaps. `sum(log(x) <= 5)` passed, and the same on the client's
values was `NARROW_FILTER`. The client made infinities missing with `replace(pattern = -Inf)`, which is a choice by a condition that took three rows. So every aggregate of the
column was refused, the probes took each refusal for a small bin, and all bins were merged.

**Fix.** `v + 0 * v` is missing where `v` is infinite, and chooses no rows. The three then count with the other gaps. If all gaps together are few, they share the top bin, as a stored column's do.

**The fill** was a second filter of the same rows, in a column with no other gaps. The gate exempts it only for a stored column, since an expression can make a gap wherever it likes.

| Option | Verdict |
|---|---|
| Exempt every `is.nan` in the gate | `0 * sqrt(c - x)` would be a free filter |
| Exempt `log` and `/` of stored columns | opens the rows with a zero to every script, and misses `log(x + y)` |
| Clip at the lowest edge, or fill a whole bin around the median | changes the values of at least 50 sound rows at each lender |
| Keep the values above the fill and those below it, and give the rest the fill | chosen. It is exact, and at a median each condition takes half the rows |

The last does what the refused spelling does, so it needs a limit. Two fits with different fills differ by the few rows alone: the sums 96174.275 and 96159.875, for the fills 4.8 and 0,
give their number. So the client fills a few gaps of an expression only with the median that it has learned, and refuses a number of the analyst's own.

**The gate passes that spelling for any fill**, even one below all values, because the proof that two pieces meet (`0281`) does not consider NaN. A script of one's own can so fill a few
gaps of any expression. That gives no more than the difference of two cohorts does. A learned fill does not depend on it.

**The hint.** Where a column ends in one bin, or its gaps cannot be counted, one more probe takes all its rows. If even that is refused, the expression itself holds a narrow
filter, as `fillna(log(x), 0)` does, and the error says so.

**Cost.** None that shows. On two busy cores a histogram of `log(Price)` took 8.4 and 8.8 s before, and 7.3 and 7.2 s after; a validation took 26 and 24 s, and 22 and 21 s.

**Tests.** The last three in `test_binning.py`.
