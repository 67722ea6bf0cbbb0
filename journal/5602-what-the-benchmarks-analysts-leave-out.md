# What the benchmark's analysts leave out under approvals

Component: benchmark. Status: current.

**Problem.** Once the sites survived, small lenders refused jobs for rare columns. The refusals are right, and real analysts would drop those columns. The benchmark's screen knew only the gate's rules.

With `--approved` it now knows three more (`refusals.py`):

| The site refuses | So these jobs leave the column out |
|---|---|
| an amount that has zeros, beside another sparse column with which it shares under 50 rows | those that cap, where a sum is a polynomial in both. A logarithm is a curve, and a PCA's table only withholds the cell |
| gaps that are an earlier column's but for under 50 rows | those that fill with means |
| a column that is known, or not zero, in only a few of the rows **outside** the cohort | those that fill with zeros |

The first two came from reading the rule. The third was a surprise: 22 of 92 jobs still failed at two small lenders, all on cohorts of 75% or more. Their sum over all rows, less that over the cohort, would give the others.
With all three, none of 117 jobs was refused there.

| 420,000 rows, seed 61017 | Columns of a job | Lenders |
|---|---|---|
| The mix | 328.6 | 14 |
| Under the gate's rules | 299.0 | 13.85 |
| Under approvals | 286.7 | 13.85 |

So approvals cost 12.3 columns on average, and no lender. They touch 140 jobs, and take at most 36 columns from one. Without `--approved` the jobs are unchanged.
The screen is a little stricter than the site for a band of rows that a script selects with two filters, whose outside the site does not count.

**Seen on the way.** The rule does not look through `X + gaps * means`, a sum of two varying terms, so jobs that fill with means pass where those that fill with zeros are refused. That was so before, and is a leak. It is now the known issue X16: mending it changes verdicts, and the screen must then treat both fills alike.

The benchmark also reports silent sites, nodes that ran out of heap, the lenders' CPU for each row, and the most passes of one job. A site counts those passes itself, since a round trip may take none or several.
