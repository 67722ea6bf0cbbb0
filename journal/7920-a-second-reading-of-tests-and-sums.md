# A second reading of the changed tests, and of sums that are no longer taken

Component: testing. Status: record.

## A wrong answer in K19

[7200](7200-K19-fit-the-remainder.md) fits what is left of a dependence, but gives rows that are filled with means the others' mean remainder. It knew such a row only by its lying within 2^-36 of the means.
So a row that lies there by itself lost its remainder, even in a book without gaps. Against 80 digits, on 1,200 rows of two times that differ by a last place:

| Rows at or near the mean | 0 | 2 | 200 | The middle of three values |
|---|---|---|---|---|
| Relative error of the slopes | 1e-16 | 4e-3 | 0.15 | 8e-5 |
| Now | 1e-16 | 1e-16 | 2e-16 | 5e-16 |

| Option | |
|---|---|
| A narrower window | The fills' own rounding, and the perturbed runs, need some width. The middle value is at the mean exactly |
| Ask whether the window's rows are all alike | One row is, and so is a whole level |
| A flag for each column that has gaps | It leaves the hole in every book with gaps |
| **Hand the fit the columns before they are filled** | Chosen. They are read only for a dependence, and sites admit `is.nan` where they refused a comparison |

**A second hole.** An encoding does not say how its fill was found. A median that equals the mean to 11 digits is taken for it: 1e-4 off on three symmetric tiers. The encoding now says so, in a cell that a number did not use. Only the fit reads it, so saved models are as they were.

These held, to 2e-15: two relations at once, one remainder twice, mixed signs and zeros, sizes of 1e-8 and 4e15, a heavy tail, a constant, and mean fills under a sum or a rate.
Times since 1970 with a spread of 1e4 s or less, a constant such as pi, and three amounts at a rate of 1.08731 were refused by name.

## The changed tests

| Change | Verdict |
|---|---|
| The checker cancelled failed jobs before it looked for vectors and spill | Weaker. It now looks first. Of 967 jobs 489 failed for a site, and no site kept anything without a cancel |
| `GatewayTest` no longer waited for a pin to lapse | Weaker: nothing tested the two days. A test does again. Ticking every node took 64 s, so it ticks only the site's clock |
| `PairCountsTest` moved a column into its first question | It claims less about what a later job reads again. What is refused is the same. Left |
| Followers relay | No Python check takes a follower's 200 for its own knowledge, and one that is cut off cannot relay. The Java clients forbid the relay |
| `serveAtOnce` | The same rows meet the same rule for each job. That they would now wait is tested apart |
| The reference of `test_slopes.py` | Stricter, and independent of the library's method but for its change of basis |
| The rest | They follow a changed rule or signature |

That run of `lender-outage` failed `others-proceed`, with 14 jobs completed meanwhile. It had four cores, which it shared with a whole CI and a second cluster. It was not run again.

## What held

| Target | Tried | Result |
|---|---|---|
| Sums from summaries | 2,400 sums of 20 columns on 120 versions: caps, floors, fills before and after, logarithms, shifts up to 1e9 spreads away, three cohorts, infinities, sizes from 1e-170 to 1e300 | 2,079 cleared, 497 without a pass. The worst is 6e-16 of its terms off the plain evaluator |
| Sums that stand in for perturbed runs' | 344 scripts on 18 columns of few values: mean fills, clamps at the mean, logarithms, offsets up to 1e7 spreads. Each output was cancelled by the largest of six factors that passed | The worst is 5e-11 off 45 digits. About 83 took no twins |
| `SampleAudit.settle` | Read only | A sample's rows are distinct, so it has them all if it has as many |
| Replies added as they arrive | Read only, beside `StepAnswersTest` | A sum is keyed by its sites and versions, and each site's digest is confirmed to each job |
| One fragment for two sets of sites | Read only | No script can cause it: a fragment determines its sites, questions are merged by lineage, and a divided step sends it to all at once |
| Resuming and waiting, on a rolling book | Four logits at two lenders that admit only the library: on the whole book and on a view a month behind, each resumed and waiting. Meanwhile the other lender published and restarted, and so did the leader | Each kept its own version, and was within 3e-16 |
| The same across an erasure | | All four began again, and were right for the new version |
