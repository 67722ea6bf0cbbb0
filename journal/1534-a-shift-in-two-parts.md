# A shift in two parts

Component: accuracy. Status: current.

**Problem.** [1474](1474-the-size-of-a-wide-sum-that-cancels.md) left `1 + 200 * colSums(X - p)[1, 3]` 1.5e-9 from exact arithmetic. A centred flag has two terms, whose roundings lean one way.

| Option | Outcome |
|---|---|
| Tell a larger size, or count a cancelled sum term by term | A site sees no cancellation when it happens between sites. And the count by terms is no better: see below |
| Vary the shift from batch to batch | On paper it gains a factor of five, and spoils sums that are exact now |
| Compensate each addition | Several times the work in the hottest loop |
| **Take the shift's first 37 bits off each cell, and the rest off each batch** | Taken. Flags and counts then add exactly, for one multiplication a column and batch |

The error of a sum of centred flags, 10% and 70% of which are ones:

| Rows | Wide, before | Wide, now | One column, term by term | Wide, centred in the file |
|---|---|---|---|---|
| 200,000 | 8e-12, 5e-12 | 0, 0 | 2e-12, 8e-12 | 7e-12, 5e-12 |
| 1,000,000 | 4e-11, 3e-11 | 0, 0 | 1e-11, 4e-11 | 4e-11, 3e-11 |

The gate sees each batch only after the rest is off. A column that the script does not shift is not split, since rule 3 counts its batches that are not zero.

**Wrong guess.** That only wide sums had this error. The last two columns are as they were: at most 2e-16 of the terms' magnitudes, as in any plain sum.
On such 200,000 rows NumPy's `X.T @ ones` is off by 1e-11 and 6e-12, and `X.sum(0)` by 1e-10 and 2e-10.
A script that magnifies one of those a few hundred times, after it has cancelled, can still be over 1e-9 from exact arithmetic.

**Test.** `FoldedRoundingTest.theRoundingsOfCentredFlagsDoNotAddUpInAWideSum`.
