# A stability index has the bins that were asked for, or is refused

Component: library. Status: current.

Bug C33.

**Showed.** 0.0095, where pandas' deciles give 0.65. A bin with 23% of the rows was kept whole by one cohort's few rows, and the shift lay within it.

**Cause.** [Three](0528-psi-of-cohorts-that-hardly-overlap.md) [earlier](0831-shifts-within-one-bin.md) [fixes](2824-C33-a-mode-that-hidden-rows-outnumber.md) each looked for a hidden shift, in bins over some size, and each left a smaller one.

**The rule** judges the bins, and not the shift. Given edges are used exactly or refused. `bins=n` is refused if a bin of several values has over 2/n of a cohort. The error offers bins that pass.
The bounds on a hidden shift are deleted, and each lender's own counts are no longer written.

The rule as first stated needed three additions.

| Case | As first stated | Now |
|---|---|---|
| A plain shift of 0.45 deviations puts 20% of the actual rows in the top decile | refused, just when the index matters | the bins are then equal shares of both cohorts. An infinite index is never refused for its bins' sizes |
| A rare level, or a few gaps, beside a common value | refused: `home`, `months` and `cards` of 17 ordinary columns, by the bins that they got. Text has no edges to offer | the value counts as alone if the rest of the bin has under about 5% of each cohort |
| One bin, with `bins=2` | passes, with an index of 0 | refused |

The 5% is found by a probe of one fold at each lender, so only bits leave, and near 5% the folds decide. 5% against 0.5% adds 0.1 to an index, which is about the most that it can hide.
With 2.5%, a count of delinquencies and a capped utilization were refused.

**Wrong guesses.** I took a common value to be a bin's mode. A model's predictions for a few levels are no round numbers and have no mode, and neither has a date of `infinity`. Both were refused until they became candidates too.

**Exact edges.** A typed number must not reach the rows, or an analyst could search for one borrower's value. So an edge is exact if it equals one of the partition's, or if the partition's own probes have shown that no row lies between the two. 0.5 then passes for a count, and so does 996 before the code 997.

**Cost.** On a drawn book of 86,000 loans under the library:

| Calls that pass | Before | After |
|---|---|---|
| `psi` of 17 ordinary columns | 17 | 16. A capped utilization has a bin of 30%, with about 4% beside the cap |
| `psi` with edges | 7, two of them with moved edges | 5 |
| `means` and `woe` | 23 | 23 |

A small append leaves wide bins. After the tutorial's month of 2,000 loans, its model's lowest bin has 36% of a cohort, so the tutorial now gives edges.
On the credit data, whose smallest lender has 1% of 200,000 rows, two calls of the tests are now refused with `bins=10`. A model's predictions in a quarter of the book have a bin of 20%, and `Job` has a level of about 5% pooled with the largest.

**Tests.** `test_coarse_bins.py`, and `test_the_shift_that_they_hide_is_not_reported_as_none`.
