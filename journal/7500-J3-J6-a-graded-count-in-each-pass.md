# A graded secret count in each pass (J3, J6)

Component: joins. Status: current.

**J3.** A pass certified each cell for the worst order of the two sites' rows. In that order a cohort of a fifth of the rows is all misses, so its logit was refused ([6702](6702-J3-counting-a-cohorts-large-values.md)).

The table is derived, for a normal column, 7% defaults and people with two loans, where rule 4 needs a mass of 2.44 peaks.

| Option | Rows needed at a lender | |
|---|---|---|
| The true terms | 90 | Needs a second product and a comparison of its shares |
| Reuse the stream's count, and take the worst order within it | over 9,000 | |
| A count in each pass, of two plain sets | 1,900 | One step of each floor loses most of the mass |
| **The same, where a row belongs to a set by sixteenths** | a few hundred | Eight more bits in the comparison |

Each factor is capped at a step of its floor, so no row adds more than 1 to the overlap, and `BulkOverlap`'s formula holds as it is. The count is made only for cells that fail in the worst order. Its price on all other passes is one round trip, in which the sites say that they have no doubts.
A pass that counts is asked twice, since the coordinator deals the count, and spends its tickets twice.

The 800 rows of the known issue now fit to 1e-9 under the library. `CurveFloorTest`'s 600 random books certify no unlawful cell, and a cohort of 400 in 20,000 rows passes.
A test had used a partner's coefficient of 40 as a sure refusal. That gradient is lawful on the true rows, so it now uses 100.

**J6.** Waves determine as many heaps as they have harmonics ([6720](6720-a-second-look-at-the-waves.md)).

| Option | |
|---|---|
| Noise of about one row on each harmonic | Fresh noise fails the accuracy check, and averages out |
| A secret, lasting jitter of each row's score | It would hide any lone score. But the AUC's bounds would no longer be certain, nor the waves the pooled ones |
| The lender alone requires many values | Refuses every model whose lender's columns are a few flags |
| **If the lender has few values in a class, count that class against the partner's rare values** | The same count as J3's |

**Left.** A lone score far from a dense rest can still be found from exact harmonics, as in a local ranking. So can one odd value beside a heap of under 50 rows that lies wholly in one class, if that brings the rare rows to 50. Only the jitter would close both.

## Cross-validation

A partner's bins are now certified without the lenders' fold, and counted within it by masked products. The score out of fold mixes both sides' columns differently in each fold, so it is no joined sum.
But waves add up. All folds take the first model's centre and spread, and the pooled waves are the sum of the folds'.
