# `means` merges neighbours, for each column alone

Component: library. Status: current.

Bug C43.

**Showed.** On a drawn book of 86,000 loans at lenders of 60,000, 20,000 and 6,000, under the library, the mean income by grade came as `A | D`, `B | F | G` and `C | E`.
With a default flag beside it there were two bins, and by purpose one.

**Cause.** A mean's divisor counts the cells that are present, so each bin needs 50 gaps at each lender, or none. Levels were merged by their rate of gaps, which is noise. Then the bins of all the columns were joined wherever they overlapped.

**The constraint.** `woe` counts the same events as the mean of a flag, and it merges levels [by risk](1452-levels-merge-by-risk.md). If the two merge differently, `direct | risky` less `risky` gives the 20 defaults of `direct`.
So whatever `means` does with a 0/1 column, `woe` must do with it too.

| Option | Verdict |
|---|---|
| `means` by order, `woe` by risk | opens that subtraction for every flag |
| Both always by order | the simplest, and closes every such subtraction. But a scorecard would again pool the safest purpose with the riskiest, if the alphabet says so |
| `means` takes the runs of neighbours that cover the bins of `woe` | closes it too, but `A \| G` becomes one bin, and so does nearly any column without an order |
| Gaps by order in both, flags by risk in both | leaves noise in charge of a flag that the levels do not predict: `A \| E \| G` for an insurance flag |
| **Gaps by order in both. Flags by order in both, unless risk tells clearly more** | chosen |

Only the first row's leak, and the fourth's bins, were seen. The others are reasoned.

**Each change by itself,** on that book, by grade:

| Change | Before | After |
|---|---|---|
| Gaps merge by order: income | `A,D` `B,F,G` `C,E` | `A` `B` `C` `D-G` |
| Each column alone: bins of the default flag, income and amount in one call | 2, 2, 2 | 5, 4, 7 |
| The same, by purpose | 1, 1, 1 | 5, 4, 10 |
| Order unless risk tells more: the insurance flag | `A,E,G` `B` `C,F` `D` | `A,B` `C` `D-G` |

A level that may be counted, but not summed by, joined the *largest* level. It now joins the nearest, as the site's own rule for rare levels has it.
That is by a reading of the code: the test that I wrote for it passed before too, since the partition had already pooled its level.

**"Clearly more"** is an information value higher by a tenth, and by what chance gives: twice the levels over the events, or 0.02 where the rates come from samples of 50 events.
My first try allowed 0.02 always. That cut the information value of `purpose` from 0.056 to 0.037, although its rates had been counted exactly.
It is now 0.056 again. Of six tables of weights, one still lost: `purpose` in a segment, from 0.032 to 0.025.

**The table's shape.** A line for each column and bin would have broken every program that reads `table[column]`. The table is instead the outer join of the separate calls, so it changes only where the columns' bins differ, and then warns.

**Left.**
- A flag on a column without an order still merges levels that are no neighbours, by that flag's own rate.
- Levels with under 50 rows at a lender are pooled with each other, wherever they lie. The sites require that.
- A label counts as a column's gaps by its formula. A *stored* flag that equals those gaps may still merge by risk, and the two tables then differ by a level's few gaps. That is new. A logit of the flag gives the same count, and only "always by order" would close it.
- Order can cost bins. In the credit data nearly all the gaps of `Income` are in the second of four jobs, and with a lender of 2,000 rows its means by job have one bin.

**Tests.** `test_coarse_bins.py`.
