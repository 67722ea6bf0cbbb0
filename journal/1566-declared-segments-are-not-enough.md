# Declared segments are not enough

Component: disclosure. Status: superseded in part by [6400](6400-certified-groups.md).

**Wrong guess:** that a cohort made of declared segments is safe because the gate passes it. `term == "long"` and `term == "long" & region == "west"` are both wide, and differ
by the one long loan in the east. To allow only conjunctions does not help, since inclusion and exclusion give every combination.

| Option | Result |
|---|---|
| Check the combinations of this job's own conditions | `in(c, "a", "b")` in one job and `c == "a"` in the next leave `"b"` unchecked |
| Check the grid of all declared columns | One rare pair anywhere denies every cohort |
| Pool small parts with a neighbour | Grids of other columns pool otherwise, and the pools can be subtracted |
| Check the whole grid of the columns that the job cuts by | Chosen |

The site adds the counts to the job's first step and drops their verdict. So they share its pass, run on workers too, and need no code that reads rows. The first version did not charge the step for
their plan, and most cohorts were refused as too large.

A cut point admits `<` and `>=`. For `<=` the rows on the point become a segment, so a date on which six loans were issued is denied, and a round amount with hundreds is not.

**Fifty rows are too few for X'X.** With fewer rows than columns it has a null vector, which gives one cell of a row from the rest. Limiting a job's columns does not help, since X'X can
be had a pair at a time. So each part needs, for each fold, twice the dataset's columns and 10 more.

**The short list of derived columns** first had `abs(c)` and `log(max(c, 1))`. Each equals a lawful column on all rows but perhaps a few, so both were dropped. `c / d` has that fault if `d` is
nearly constant, and the gate's rule 5 is asked about `d`.

**A long step is a threshold.** After one such step the sigmoid is a filter, and the penalty sweeps it over the rows. A bound on the step alone means nothing without the columns'
scale, and the diagonal of X'X misses repeated columns. The largest eigenvalue was tried first, but a proof stops at `eigen`, so 40 iterations took 43 round trips.
The descent now holds the step times the Hessian's Frobenius norm to 4, which is at most twice the limit of stability.

**Not solved.** Two similar models' bins can differ by one row, and two fills differ by the rows with gaps. A site could keep a sketch of every set of rows that it has counted, and refuse a near
copy. Honest refits would meet that refusal all the time, so it was not built. To deny columns with a few gaps would deny ordinary credit data.
