# One fill for all lenders, and levels that nest between cohorts

Component: disclosure. Status: current.

Bugs C47 and K33's level case, which came with [certified groups](6400-certified-groups.md), and a leak that [6500](6500-the-library-reads-certified-bins.md) only suspected.

## The fill

**Problem.** A lender at which each age had 50 rows certified the highest, and a smaller one a round number. So size alone refused a fit. Counts with a thin tail did the same: each lender took its own highest common count.

A site must have one fill, whatever the job, and a model has one for all sites. So the fill is public, or else lenders agree by luck.

| Option | Verdict |
|---|---|
| Each lender fills with its own | Never refuses and never leaks, but `transform` could not repeat the fit on pooled rows |
| The largest lender's, or 0 where they differ | A second fill at some site, reached by naming other lenders. That is S12 |
| A site keeps the first fill that it is asked for | It depends on the order of jobs, and is more state that must not be lost |
| Always 0 | It ruins an income of which another lender lacks a tenth |
| The gaps join the fill's bin, and not the top one | It closes every leak below at once. But where fills differ, all the bins between them become one, in every table |
| **`fills` in the schema** | Chosen. It always works, and the refusal names it |
| **A default that does not depend on size** | Chosen: the roundest number of the middle three fifths. Only a scale of up to twelve values, with nothing above its highest common one, keeps the highest |

The range was the quartiles. It is wider now, since a rounder number then lies in more lenders' ranges, and still within the 85% that `impute="auto"` asks of a typical value.
Ages of 20 to 59 and of 18 to 79 gave 30 and 50, and now both give 50. Lenders whose values differ much still need the schema.

## What a lower fill opens

The gaps share the top bin, so every table treats them as the highest value. A fit treats them as the fill. Both routes below were shown by a test that fails without its remedy.

| Route | Remedy |
|---|---|
| Each bin is one value. Their sums, times their values, less the fit's sum leave the gaps | The top two bins are joined |
| `min(x, 64) - min(x, 63)` marks the rows over 63 without the gaps, and the bins mark them with the gaps. This was open at any lender with a round fill | No clip above the fill ends on a bin's mode. An amount keeps its clips |

The second remedy is the script's, and sees the lenders' common bins. Whoever can pair one lender with three others that blur one edge, and three that blur the next, could still isolate it. That was not tried.

## Levels

A label's levels were cut greedily in each division, so a cohort could pool a level with other neighbours than the whole book did. [6420](6420-probing-certified-groups-and-outcomes.md) proposed unions of the whole book's groups.
That is not enough: a cohort on two columns and a cohort on one would differ by a whole group of the book, which may have one default in that segment. So a division's groups are unions of those of every coarser one.
They all come from the one histogram, with its parts added up, so it costs no pass. Two versions may still pool differently.

**Tests.** `LibraryBinsTest`, `test_needless_refusals.py`, `test_validators_on_samples.py` with its earlier ages.
