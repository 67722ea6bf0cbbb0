# A link follows a book that rolls

Component: joins. Status: current.

A lender may now answer a cohort from an earlier version than its whole book. A partner had one range for each lender, in the order of
that lender's current rows, so every join on such a cohort would have failed with `KEY_MISMATCH`.

## Which rows the partner keeps

| Option | |
|---|---|
| Refuse joins on a view that waits | In the test of twelve months some view waits in every month, so that is all joins on cohorts |
| Keep the old range as it was | It releases nothing new. But after the partner's next publication a job would mix two of its versions under one name |
| **Keep a range for each version that serves, and make them all anew when the partner publishes** | One more range on disk for each such version |

An earlier range moves to a numbered slot, and not to a name with its version in it. The store remembers the hashes of each name that it has ever
had, so names by version would grow for ever. Ranges only go forward: a version that was passed over is never linked, since its range would
be compared with a later one.

## How a job gets the right one

The partner cannot tell which version a lender will pin. That depends on the lender's policy, and all sites pin in one round trip.

| Option | |
|---|---|
| The partner works it out from the job's arguments | It would need each lender's segments and columns, and a copy of its rule |
| Pin again if the ranges do not fit | An attempt's version could then change at a site, which nothing else allows |
| **Pin the lenders first, if any announces an earlier version** | One round trip more for such joins. A site sees only what it does when a holder is found late |

## Erasure

The first design had the lender list its erased versions. But a partner that was down for months has a range of a version that the lender has
forgotten. So the lender draws a random name for each erasure, each range records the name that it was made under, and a range with another
name goes. A lender that loses the name costs one needless link.

## New scores for the same people (J4)

A changed row counted as new only if all its cells had changed, so a month's scores beside one fixed column were refused.

If nobody comes or goes, sums of the fixed columns do not change. So a row hides the change if it has changed in every column that has changed at all.
With an arrival that is every column, and the rule is the old one.

That alone opens a leak. The sums of a fixed column by the score's bins differ by the people who crossed an edge, and those can be one.
With 3,200 people and noise of a tenth of a deviation, about 100 cross the median, 45 the ninth decile, and 7 the last percentile (derived, for normal scores).

| Option | |
|---|---|
| Refuse sums by a refreshed column's bins | It ends weights of evidence on a bureau's score, which is its main use |
| Count only rows in the middle of each column as hiding | It needs no change in the rules for parts. But 77% of the rows in each of eight columns leave 12% (derived), and a small lender with none would block the publication |
| **Record for each column the span of edges that 50 have crossed, and certify no other** | Two numbers a column, and one test |

What stays open: crossings are counted over the whole range, so a segment may have fewer, and a ratio's edges are not bound.
A refresh with a few newcomers in some lender's range is still refused, unless every column changes. That refusal is right, since a fixed column's sum would give them away.

## Kills

`test_killed_links.py` kills the lender and the partner with SIGKILL at each of six steps of a private link, behind links of 100 ms. All twelve links completed, and equalled a left join. It found no fault.

## The benchmark

One run of `verification.benchmarks.linking --rows 210000 --lenders 3`, on four hyperthreads of a machine that was otherwise fully loaded. Both links equalled a left join.

| | Seconds | CPU seconds | Anonymous memory, partner and lender |
|---|---|---|---|
| First private link, 210,000 borrowers and as many people | 94.8 | 262 | 551 and 643 MiB |
| A month's 5,833, with their publication | 8.8 | 14 | 555 and 637 MiB |

That is 1.25 ms a borrower, twice what the curve's rates on a quiet machine give. At that rate 2.1 million take 164 s on 16 cores, against a target of 60. Neither that size nor ten times the rows was run.
