# A harder yardstick, and each job's own caps

Component: benchmark. Status: current.

**Problem.** The pooled batch stacked descents by cohort and preparation. On the tape that made 36 stacks, of which 27 held one or two jobs, so it ran at the speed of memory and flattered us.
And all the tape's jobs agreed on their caps, which would have let a site share whole prepared columns that real analysts do not share.

**Now** all jobs that tame tails alike use one working matrix: the columns with zeros in their gaps, a flag for each pattern of gaps, and a one. Rows are chosen by masks, a fill is a coefficient,
and a job's own caps are a sparse correction. That is the engine's own design, so the yardstick has every trick that we have but running a loop ahead.

100,000 rows, 200 jobs, 100 iterations, four cores of a busy machine, one run each:

| The pooled batch, s | Stacks by cohort | Under masks |
|---|---|---|
| Dense | 17.5 | 9.1 and 9.5 |
| Tape, agreed caps | 28.2 | 13.0 |
| Tape, own caps | could not | 25.6, and about 21 after the change below |

The old and the new answers agree to 3e-14 on the dense book, and 6e-12 on the tape. **Ratios to the pooled batch in earlier entries are about half of what they would be now.**

| Tried | Result |
|---|---|
| A job's table as G + D'B + B'D + D'D, with D by columns | 9.3 s for the tables. Capped cells gather in a few rows, so D'D is nearly dense there |
| G + D'M + M'D with M = B + D/2 made in place, and D by rows | 5.7 s. Kept |
| `bincount` in place of SciPy | Not built. By a count of operations it adds a sixth to a pass, which would flatter us again. So the benchmark now needs SciPy |
| Logarithms about a pivot | A PCA's distance from plain NumPy fell from 8e-14 to 3e-14. Kept |

**A wrong guess.** Ridge fits on logarithms were 1e-10 from plain NumPy, and I blamed the uncentred table. Pivots changed nothing. The engine agrees with the batch to 3e-12 on those jobs, so the error is plain NumPy's.

**The mix `fits`** has logits by line search, by Newton's method and by Newton-CG. The batch stacks the searches, one trial of each to a pass. Six of them on two small lenders were right to 8e-15.
The two Newton-CG fits took 951 and 1,476 round trips, since a lender withheld cells of their Hessians.
