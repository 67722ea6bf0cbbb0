# A book like a loan tape

Component: benchmark. Status: current.

**Problem.** The benchmark's columns are random doubles of about one size. They compress 1.07 times, have no gaps, and the smallest lender of a small book defaults at 45%.
Whatever real columns cost, it could not show.

| Option | Against |
|---|---|
| Repeat a public table to 400 columns | Equal columns make X'X singular, and equal rows compress too well |
| Round the dense book | It compresses, but has no gaps, tails or rare flags |
| **36 fields for each of 10 kinds of account** | The distributions are invented |

A cell is a curve at a normal score: log-normal cents, rounded rates, Poisson counts, and flags down to 0.3%. Fields of one topic share most of their score, so a balance and last month's are close.
A borrower without an account lacks all its fields, and 18% of the cells are gaps. The correlation matrix has eigenvalues from 0.03 to 13. The dense book's files are the same to the bit.

**The jobs** are the burst's. The first version only filled the gaps and standardized, and **39 of 40 jobs were refused** at 100,000 rows. The squares of a log-normal amount are dominated by two rows,
even at a lender of 24,000. That is rule 4 at work, so the data stayed and the analysts now cap or take logarithms, as the refusal's hint says.
They also leave out lenders with under 50 defaults in their cohort, and columns that are too rare. Raising the small lenders' default rates, as the dense book does, would have hidden that.

**What it showed,** in one run of 30 jobs on 60,000 rows and four cores, before tables were stored as columns:

| Jobs | Round trips | |
|---|---|---|
| 12 by conjugate gradients | 90 to over 569 | One for each iteration, probably since X'X has withheld cells. Five had not ended at 600 s |
| 10 descents that ran ahead | 16 to 23 | 7 to 10 on the dense book |
| 2 stepped descents | over 500 | Momentum 0.86 and a mask of weights: "rounding alone would leave its proof too wide". Neither had ended |
| 6 PCAs | 3 or 4, and 13 to 15 with gaps filled by means | |

No job was refused, and the worst answer was off by 1.7e-11. The largest lender made 1,483 passes. Late in the run it spent 58% of its time on working out the filled and capped columns.

**Left.** The pooled batch stacks only descents that prepare their columns alike, so its stacks are narrower than on the dense book. That flatters the ratio.
