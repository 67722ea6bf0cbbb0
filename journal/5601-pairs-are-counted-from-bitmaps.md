# Pairs of sets are counted from bitmaps, once for each version

Component: disclosure. Status: current.

**Problem.** The part rule reads backwards until two sets differ in 50 rows, or a set has 50. Identical and disjoint sets never get there, and a loan tape has thousands: all the fields of an account have the same gaps.
In a profile of ten jobs, `OverlapTally` and `Likeness` took 70% of the rule's time.

**Decision.** `PairCounts` counts the rows that any two of the columns' gaps and non-zero cells share, in each part. No cap, fill or scale changes those sets. The counts only tell a tally what it need not read:

| The counts show that in a part | So |
|---|---|
| two columns have the same gaps | neither nearly repeats the other, in any batch |
| two sets share no row | the part has nothing to count |
| a summed column is 0 or missing throughout a set | only the number of rows matters |

The search for rare pairs reads the counts directly. It used to make a set and a tally for each pair of columns, and that is deleted. `Likeness` and `OverlapTally` stay, since amounts, batches and near misses need the rows.

Counts for each batch would have replaced `Likeness` for gaps too. They take 0.8 MB for each part and batch of a tape, so two years of months in eight parts would take 150 MB.
Where even the parts alone would take over 7 MiB, all the rows are counted together. That still finds what is identical or disjoint everywhere.

**When.** The counts take a pass over all the sparse columns, on one thread. A narrow fit that meets one disjoint pair should not wait for that, at 500 million rows. So a check compares row by row until it has spent
what 64 pairs would cost in all the rows, and takes the counts then, or at once if they are known (`PairLookup`). An approved script needs them anyway, for the rare pairs, unless no amount has zeros.
They are not yet taken in the shared scan, or added to on an append.

## Gains

CPU seconds of the rule's threads, at a lender of 100,800 rows that has just started. One run each, on a busy machine.

| One descent with mean fills, in a cohort | Seconds |
|---|---|
| Before | 24.7 |
| Sets counted as they come ([5600](5600-what-filled-the-sites-heaps.md)), and compared column by column | 19.9 |
| And identical sets looked up | 6.9 |

Ten jobs of the mix at once took 4,651 samples in the rule before, and 773 after. The lender's whole CPU fell from 154 s to 95.

Two further costs showed only then:

- **Every iteration of a fit was taken apart again,** 11% of the largest lender's CPU in the burst. Unless a score is tested, the rule asks only which weights are zero. So an approved script's sum is named without their sizes, and judged once (`ScoreShape`).
  A recipe that grows with each iteration gains nothing. This gain was not measured alone.
- **Each rare pair was held against each column of a sum.** Small lenders have many such pairs, and there this took 5,605 of the rule's 7,868 samples. It is now two lookups for a pair.

## The verdicts

The old and the new rule judged 9,000 random sums, each twice, on 60 random tables with near copies, shared gaps, segments, batches and rewrites. They agreed on all, with the reason: 36% were refused.
`PairCountsTest` keeps the part of that which needs no old code: each tally judges the same with the counts and without.
