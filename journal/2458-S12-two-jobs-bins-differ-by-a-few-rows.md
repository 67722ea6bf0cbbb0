# S12: two jobs' bins differed by a few rows

Component: disclosure. Status: superseded in part by [6400](6400-certified-groups.md).

**Found by** a model-run review of the library's guards. The route through levels was found by reading, during this fix.

**How it showed.** `means by=debt` on north and south, and on north and west, had edges with under 50 of north's rows between them. Versions and cohorts moved the edges too.
North's one barge was pooled with its tents when tents were rare at south, and a job without south summed the tents alone.

**Cause.** [The rule for parts](2450-every-sum-is-judged-in-each-part.md) judged each bin by itself. Which bins there were followed from the pooled counts of whoever was in the job.

**Fix.** The site reads every comparison and every test of levels from a library fragment (`Splits`), and judges it from its own rows alone, in each part and each part's new rows (`SplitTally`).

- **Edges.** A number's last digit gives it a range between two rounder numbers, and these ranges form a binary search tree. An edge needs the threshold in both halves of its range. Of two edges, one lies outside the other's range, so a half lies between them.
  A parent need not be allowed, so a thin tail costs only the edges near it.
- **Levels.** The rare ones stay together, and with one fixed neighbour if they are too few.
- **Versions.** A split that the older rows did not allow needs enough new rows on both sides. Otherwise the side without new rows would be an old bin less a few rows.

The library asks by `probe(M, bins=TRUE)`. At an open site that is a plain probe, so its bins are as before. `halved` is gone.

**Tests.** `LibraryDifferencesTest` draws thresholds, segments, appends, erasures, corrections, lenders and calls, and compares the rows behind every count and total income that leaves. Under the rule as it was, two of its first four seeds showed cells 19 and 36 rows apart, and the others stopped at a misleading error. Sixteen seeds pass now. `LibraryBinsTest` forges fragments.
`test_a_lenders_sums_for_two_sets_of_lenders_differ_by_no_few_rows` is the first case, on a cluster.

**Cost.**

- The tutorial's information values moved by at most 0.003. Its median income is the same, but is no longer proved exact.
- Scoring a model judges its edges. Any ten of 128 edges would need over 6,400 rows in a segment or a batch, so `lastingBins` lets a model choose only among the 20 or so with the fullest halves.
- A common level joins the pool if one lender's rare levels are too few without it, even where another lender's would have filled the pool. A one-hot fit then asks for `merge_levels`.
- A refused edge reads its column to the end, once for each version, on one thread.

**What failed.** Judging a model's edges beneath the bands of its score, too. The tutorial's stability index compares the borrowers under 30, at the smallest lender too few for some of them, and was left with one bin.

**Set aside,** by reasoning.

- A record of released edges would make answers depend on who asked first.
- Wanting 50 rows only up to the nearest allowed edge gives finer bins, but an append can then allow a new edge beside an old one.
- Hiding rare levels in the smallest or the largest common level: lenders and folds disagree on which that is, and the pool swallows them all.

**Not covered.** Between two allowed edges lie enough rows, but perhaps only a few defaults, or a few amounts that are not 0. A fit's gradient tells as much. The bands of two different scores are different variables, and their counts may be close.
