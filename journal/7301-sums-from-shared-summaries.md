# Means and deviations from shared summaries

Component: scan. Status: current.

**The problem.** Plain sums of prepared columns were 39% of the largest lender ([6002](6002-where-the-time-goes.md)). Each mean, deviation and count of gaps took a pass, and so did its twins in the perturbed runs.

**The design.** `CurveSummary` holds a cohort's sums of clamped curves and of their squares, in twice a double's digits, and the count of gaps. Any fill, shift, scale or choice of columns follows from it.
The summary without limits also holds each curve's 50 greatest and 50 least cells. A clamp keeps their order, so they contain every job's largest terms, and `SummaryCertificate` proves rules 3 to 5 from those rows.
What it cannot prove goes to an ordinary pass, which alone can refuse a cell.

| Question | Chosen | Rejected, by reckoning |
|---|---|---|
| A job's own caps | A pass of its own, at about 0.3 µs a row | A sparse correction: it would save under 10 µs a row for the whole burst. No pass at all: the sorted tail grows with the rows |
| Digits | Two doubles, about zero | A pivot, which needs a sample first |
| Evidence | The extreme cells, which all caps share | Range and moments: 49 times the range is more than a sparse column's whole mass at a small lender |
| The source | A pass of its own | The shared table. A descent asks for its means long before that exists, and Spark's sites have none |
| X'y | A pass, with no panel | A summary: the mass of its terms has no good bound without the sums of batches |

## What each change gains

The method is in [7302](7302-where-a-lenders-time-goes.md). These are the scan's CPU seconds at 50,400 rows. Only a line's own figures compare.

| The jobs ask | Before | Summaries | And X'y without a panel |
|---|---|---|---|
| All the twins | 110.2 | 89.6 | |
| Twins of X'y only, as they now do | 71.6 | 69.4 | 62.9 |
| No twins | 53.6 | 51.2 | |

**I expected much more.** Cold code made the old sums look three times as dear as they are, and the coordinator has since stopped asking for most twins. The summaries now gain 3 to 4% of the scan.
A job's further sums need no pass, but the lender's passes did not measurably fall. No sum of the 200 jobs was left unproved at that size, and the answers moved by at most 2.4e-16.

**What it costs.** A lone job's first sum finds the extremes of all the dataset's curves. Sums that count a filter, keep a value or have a threshold over 256 now go through a panel, since the kernel for plain sums is gone. Neither was timed.
A column that is stored in rising order makes every row an extreme for a moment, which was not timed either.
