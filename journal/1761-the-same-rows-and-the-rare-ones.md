# The same rows for every curve, and a site that looks for rare ones

Component: disclosure. Status: current.

Four more routes of [1665](1665-what-the-librarys-answers-give-away.md), none of which could be blurred.

**Bins of `log(c)` and `log(1 + c)`.** The first plan was to blur `woe` too. But a logit on two bins' weights of evidence gives their exact event rates, and a ridge fit their incomes. So the sets themselves must agree.

| Option | Result |
|---|---|
| Refuse to bin a curve | Refuses ordinary scorecards |
| For ratios, a ladder that holds each edge's inverse | Ten edges a decade, so three bins for a loan-to-value. Not built |
| Map the column's edges, and class the curve | Built first. It had to refuse `log(annual_inc)` of `lending_club`, whose few zeros would move to the top bin. It also moved a few gaps out of their bin, where zeros were many |
| Class the column, and only name the bins by the curve | Chosen. A bin whose rows the curve lacks takes the missing cells |

A ratio and its inverse have no stored column in common, so the one that is mostly under 1 keeps its round edges. That is the usual way up for a debt ratio. Still refused: a square or inverse of negative values,
and a curve whose missing cells would lie in two intervals. With many zeros and a few gaps, as in `log(Assets)`, the zeros must join the gaps' bin, and the analyst is warned.

**A rare value.** The gate tells "under 50" and no more, and nearly every count column has a tail of under 50 rows. To deny on that would deny `log(1 + enquiries)`. A probe could get exact counts past the gate by adding a random fold as a decoy,
but that leans on one of the gate's holes. So the site reads the column itself, beside the job's first step. It stops at the thirteenth different value, which for an amount is in the first block, and remembers the answer.
A column with few values is read whole, on one thread, once for each version. That was not timed at full size.

The same income followed from the stored column and its bins, so a bin that is one value but for a few rows now joins its neighbour. Done always, that left a column such as public records with one bin.
So the last two are joined only if the first two moments of the odd rows allow that they are under five at some lender.

**A few gaps.** A fill of 0 cannot move, and makes outliers. A pooled median, however rounded, moves with `sites`. The median of the lender that has the gaps moves with nothing, as long as only one lender has a few.
For that, a site now lets a procedure count outside its cohort. If every bin has one value, the fill is that of the gaps' own bin, or the gap would be a rare value.

**A rare pair.** A probe of the label's pairs at 50 rows would refuse a small lender with 60 defaults and any column that is mostly 0. The site denies at one or two rows, the usual limit of statistical offices. It lets pass two flags,
whose product is a count, and a stored amount beside a level, which any fit on 50 states would meet.

**What it refuses in real data.** `credit_data`, `lending_club` and `HMDA`, not resampled, at three lenders each. No information value, correlation or fit on all the stored columns was newly refused. Of 20 derived columns,
each binned and fitted beside three text columns, three were: `log(annual_inc)` as above; `log(unemp)`, after which a logarithm was judged as leniently as `log(1 + c)`; and the fit of `Debt / Income`, which stays denied.
