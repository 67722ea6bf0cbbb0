# Fuzzing across sites

Component: accuracy. Status: current.

**Problem.** The differential fuzzer drew no partner's columns (`0200`), so masked products, `SplitTerms` and the tables that span two sites had met only scripts written by hand.

**Options.** Putting a joined table under the ordinary grammar would have needed no new code, but nearly every production is a function of a whole row, which is refused across sites.
So `joins.py` lets each side do anything to its own columns, and joins the sides only by sums, `cbind`, products, shifts, scales, weights and filters. The aggregates are the ordinary grammar's.

**Found.** Of the first 2,800 scripts 930 were returned, and none was wrong. Half were refused by the rules, and 30% of the other stable ones as unstable, against 1% at the lenders alone.

| Of the 330 stable ones refused in a run of 2,500 | |
|---|---|
| A column of a masked product has gaps or extreme values. The script would have replaced the result's NaN, but fixed point has none | 197 |
| A table was not believed, and across sites no pass can stand in for it | 125 |
| Others | 8 |

**Mended.** `0340` stopped believing a table of nothing but zeros, since its weights may have underflowed. That also refused every sum over a cohort of no rows, which has no weight.
That was 17 of the 125. A weight that is zero in every row is still refused.
