# Bins with rows in every part

Component: disclosure. Status: superseded by [6500](6500-the-library-reads-certified-bins.md).

**Problem.** A bin's sums for two cohorts, or before and after an append, differed by one borrower: 162 of 1,002 incomes in 34 jobs, 16 defaults in 12, and 13 of 60 new incomes in two ([1841](1841-how-much-subtraction-gives.md)).
Call a combination of segments and folds at one site a *part*, and its newly appended rows another. Each part was large, and each bin was, but nothing looked at where they cross.

| Option | Verdict |
|---|---|
| No folds, or no cohort, beside bins | Refuses cross-validation and out-of-time fits, and leaves the append |
| Blur `means` | A one-hot fit gives the same sums. And a part is the difference of very many pairs of cohorts, whose noise averages away |
| The gate's 50 rows in each part, by ordinary probes | Needs no Java. But 1,000 rows in five folds would allow three or four bins, an append of 60 rows one, and a script cannot name the new rows |
| Bins so wide that each part *expects* enough | Sound for folds only. A segment's single rows lie in its tails |
| Edges that stay fixed across versions | The wrong way round: common edges are what makes two versions subtract |
| An account of the sets that were summed | An answer would depend on what ran before |
| The site counts each bin in each part, exactly, and refuses its probe | Chosen, and the only one built. The search already merges what is refused |

**That alone is not enough.** With edges of their own, "only this fold" and "all but this fold" each pass, and yet two of their edges can part one of the fold's rows. So three freedoms went.

- A cohort has no partition of its own. It merges that of all the rows. A cross-validation now searches once for each column, and not once for each fold.
- Thin intervals are not merged as finely as possible, but found by halving at fixed places. "None or enough" holds for a union of parts if it holds for each. So a job with finer parts gets some of a coarser job's edges, and no new one.
  The price is that one thin half leaves its whole parent undivided.
- Thin levels join the largest, and not each other. A pool of two, less a job in which only one is thin, would give the other.

**How many rows.** Ten for the intervals of `means` and one-hot fits, since five curves of a column are five equations. Three for levels and weights of evidence, as for a rare pair:
at ten, a month of 100 rows in five folds would leave a scorecard hardly any column. The probe's mark carries the number, so no message changed.

**Appends.** The site reads backwards from its last row, judges at each earlier size that rule 7 remembers, and stops once every part has enough. `Table.beginnings` looked right for this, but a restart forgets it.
A bin that some part lacks altogether is read to the start, on one thread. That was not timed at full size.
Working this out showed a route that needs no bin: 60 new rows in 48 parts leave many with one. Such a cohort is now denied.

**Result,** on new data of 1841's shape.

| | Before | After |
|---|---|---|
| All rows, less one fold of eight in one of six segments | 40 bins, and about five incomes a job | two bins, of 51 to 75 rows, in seven jobs. The gate refused the eighth |
| Before and after an append of 60 | 13 incomes | four bins, of 12 to 19 rows |

That is also the price: after that append, `means` has four bins in place of 40. Weights of evidence still had seven, and a five-fold cross-validation on them completed. The tutorial prints what it did.

**Not closed.** Requiring both classes in each part of each bin would stop "nobody here has defaulted". But a small lender's month has a handful of defaults, so it would end every scorecard.
Rows that are changed, or added among the old keys, could be found from rule 7's fingerprints. That was not built. Sixty rows among the old keys happened to give nothing, since the last 60 widened the bins all the same.
A bin without a default and a drop of 60 rows are kept as failing tests, and [the manual](../docs/security.md#what-lawful-answers-still-tell) lists the rest.

**A cost that showed later.** A month of 300 rows had one borrower on a boat. The level's 434 rows, with twice the rate of default, then joined the reference level of a one-hot logit, and nothing in the fit's output said so.
The client now warns of a merged reference. The merge itself stays.
