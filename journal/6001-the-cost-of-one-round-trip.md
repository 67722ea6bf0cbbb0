# The cost of one round trip

Component: jobs. Status: current.

**Problem.** Among 14 lenders some site always withholds a cell of X'X, so every solver of the tape's burst asks all sites in each iteration. That is 23,000 to 40,000 round trips, and a millisecond at a site is 300 to 560 CPU seconds.
On two small lenders under approvals a trip cost a site 14 ms and the leader 18 ms, or 33 ms where the script carries its residual. Those figures include each job's fixed costs, and the compiler, which is 20% at a site and 40% at the leader.

## Can the trips go?

| Option | Why not |
|---|---|
| Ask for X'X in a rotated basis, or for enough products to span the columns that lack a cell | It rebuilds the withheld cells, which is what the gate refused. That a long solver's replies hold as much is no reason to do it on purpose |
| Guess several iterations ahead, as a descent does | Conjugate gradient is chaotic. A guess from an inexact table leaves a remainder far above rounding |
| Add the withheld cells in secret across lenders | Lawful where the total rests on 50 rows. It is the design of pools, which is not built |

So the floor stays: 80 ms for each iteration, which is 60 s for the longest solvers on logarithms. At full size that is nothing. At the stand-in's size it is the whole pooled batch.

## What was changed

Shares are of samples in a flight recording, on a busy machine, one run each. Other changes landed between the runs, so no time is given for any one of these.

| Change | Share before | After |
|---|---|---|
| The gate walks the sample and the table once for all columns of a factor, and sums a row's form in vectors | `KeptProduct.times`, 34% of a site | 19% |
| A patch applies its lines as they are. It had built a dense factor as large as the table, transposed it and multiplied | 6% of the leader | 1% |
| A product that a withheld cell spoils fails before the table is read. It had been computed twice, and then thrown away | 13% | under 2% |
| Whether a line is absent is found once for the line, and not for each cell | 4% | none |
| A site admits a kept product of several columns where the approval leaves one open, so all runs go in one fragment ([6302](6302-one-trip-for-each-iteration.md)) | 7% of a site spun on the table's lock | none |

**A slip.** I first summed a patch's terms by magnitude, where the old code took the root of their squares. That made carried solvers fall to a second trip, and `OneTableTest` caught it.

**Not built.** An audit could stop before the outliers where the bound by squares is the tighter. But a column's reach also rests on the outliers, and without that the audit needs more rows.

## Approving

An approval took 18 to 22 CPU seconds for a descent. Half was the descent's questions, worked out again in each turn of each rehearsal: 11 to 14 s without that. Most of the rest was the optimizing compiler.
Without it a descent takes 6 to 11 CPU seconds and a solver 3.5, for 8.3. The wait is the same, but for one descent of four, where it rose from 7 to 10 s.
