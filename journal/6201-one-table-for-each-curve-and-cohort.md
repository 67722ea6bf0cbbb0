# One table for each curve and cohort

Component: scan. Status: current.

**Problem.** On the tape each of 200 jobs summed X'X of its own filled, capped or logged columns, and audited it to the last row. There are only 37 pairs of a curve and a cohort ([5004](5004-the-prepared-column.md)).

**Method.** The 200 jobs' tables, each job with its own caps, were asked of one evaluator in process: 100,800 or 16,800 rows, four hyperthreads, warm code, decoding included.
The machine's load was 60 to 90 on 32 hyperthreads, so like runs differ by a fifth, and a quiet core would be faster. Every run withheld as many cells as the code before, with the same checksum of the others.

| CPU µs a row, for all 200 tables | 100,800 rows | 16,800 rows |
|---|---|---|
| Each job sums its own, once. Perturbed runs used to make that up to eight times | 682 | 1,140 |
| Shared tables and corrections, first attempt | 488 | |
| Fewer columns summed again, but curves prepared one row at a time | 479 | |
| Twelve rows at a time; the sparser column answers for a pair, and the audit skips its zeros | 299 to 374 | 750 to 850 |
| Late in an audit, only the columns in doubt are read. Their share of the profile fell from 18% to 6%, but the load was 100 to 250 | 319 to 358 | 909 |

**The design aimed at 100, and this misses it.** Of the 299: shared tables 25%, corrections 30%, audits 33%, and 8% of decoding within those.

## What was built

- **The basis** (`CurveBasis`) is chosen from 2,048 rows spread over the version: a pivot for each curve, a cut at its top 2% of rows, and the common patterns of gaps.
- **A job's cell is the basis's, plus its fill times an indicator, plus a sparse change.** A wrong guess about a pattern only makes more changes, so nothing rests on the sample.
- **The gate is unchanged.** `CorrectedTable` gives it the sums, ranges and counts that a pass would have, and `MomentAudit` reads the job's own cells.
- **Columns that cancel are summed again,** by the rule that a move of pivots has: 1% of jobs, one column each. That is also what keeps an empty cell at exactly zero.

| Question | Chosen | Rejected |
|---|---|---|
| Where is a shared curve cut? | At the site's own quantile, so that a job's cap mostly adds | Not at all: a cap then subtracts a tail whose squares can be any multiple of the rest. At the first job's caps: one odd job spoils the table for all. At the highest of all caps, as the prototype did: a site does not know later jobs |
| A zero fill of a score near 700 | An indicator of the known rows, and the fill as the pivot | Gaps times minus the pivot, which leaves a residue where the cell must be zero |
| Who pays for a thread's batch of rows? | Each job in it pays for 96 rows | A pool with a quota: threads would wait for it while they hold blocks |
| When is a shared table built? | For a second design of the same curves | Always: it is 440 columns wide where a job has 290, so a lone job would pay 2.3 times. For a second cohort of one design: those share their rows' products already |
| Labels in the table | Not built. They are other datasets, and X'y mostly arrives as a plain product | |

The cuts and pivots come from rows outside a job's cohort. They reach its answer only through rounding, as the pivots of overlapping tables do.

## What went wrong

- **A third of the jobs summed 13 columns again.** The test of the diagonal looked at the sums about the fill, where a column of mostly gaps has lost five bits. About the pivots that leave it has lost none.
- **Preparing one row at a time** from the shared curves took as long as computing each job's logarithms.
- **A site with fewer rows than its threshold** took no sample, and failed the second job in place of refusing it. That was found by reading.
- **A cap that empties a cell of signed columns left its rounding,** in place of zero. The rule for a move ignores what is small beside a cell's likely size. For a correction it now does not.
  That was found on a wrong trail: in 224 further seeds of the test, three tables had 1e-16 where the job alone had 0. The two that were examined were terms that balance, and no fault. Nothing else differed. The test now demands an exact zero only of a cell without terms.

## What is left

- **Corrections cost about 0.7 µs a row for a job, where the prototype took 0.18.** A job's megabyte of sums passes through memory once a block, of 1,024 rows. Longer batches would have to outlive changes in a thread's consumers, which come with nearly every block of a burst.
- **An audit has a fixed cost of about 25 ms,** half of a table's at a small lender. Shared counts of pairs could settle the common cells without rows, but the time is in the rare pairs, which they cannot.
- Tables on disk were not begun.

## The dense burst

[5006](5006-where-the-time-goes.md) suspected that it lost a tenth when steps began to pay for their tables. Admissions were counted at a lender of 100,800 rows, in one run of the 200 jobs that the coordinator's cores held back.
At most 10 tables, or 13 MB, were paid for at once. Of 1,253 requests 46 were turned away, all at one moment when no table was held. So the tables do not fill the memory.
But 24 of the 46 asked for a table of 1.3 MB, which makes a step large, and so waited behind the descents' steps. That may cost some seconds. It was not changed, since the machine was too loaded to time it.
No dense job took a shared table. Only the audit is new to them.
