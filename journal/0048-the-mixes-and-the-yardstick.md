# The frozen mixes, and how the yardstick is kept honest

Component: benchmark. Status: superseded in part by [6000](6000-a-harder-yardstick.md).

**Problem.** `0001` names the job and the yardstick, and leaves choices open that move the number. They have to be
made once, before any tuning.

## The mixes

| Open choice | Taken | Why |
|---|---|---|
| Cohort sizes between all rows and a tenth | falling evenly with rank | A job then reads 78% of the rows on average. Geometric sizes would be less work |
| What a cohort is | a threshold, band or code on a column of its own | Only the first contains another, and none is a run of keys that a site could skip |
| Columns | one or two ranges of 300 to 360, different for every job | No two jobs ask for the same X'X |
| How a cohort is written | `removeEmpty` (half), a 0/1 weight, or zeroed rows | All three are in real scripts |
| Other styles | `Xt`, `t(t(r) %*% X)`, functions, `for` or `while`; a third standardized | |
| Carried vectors | a fifth of CG (the residual) and of logistic (the score) | |
| Logistic methods | descent, decaying steps, momentum, Nesterov; a fifth record the loss | |
| CG's stop | a relative residual of 1e-13 | An earlier stop has no answer to nine digits (`0003`) |

No CG job forms X'X itself: finding that is the planner's work. Styles are dealt like cards, so every seed has the
same share of each. Cohorts are drawn, so their counts vary. p99 is by nearest rank, the third longest of 200. A wait
runs from the job's appointed time, and includes the TLS handshake. The cluster has run nothing before.

## The pooled batch

Each core is a process with a single-threaded BLAS and its own slice of rows. It gathers a cohort once, and every
logistic job of that cohort rides one stack. The block size is tuned for each width of stack, free of charge.

**Layout of the stacked pass**, in Gflop/s on one core, 65,536 by 361, at the best block size of five:

| Jobs | W·B', then S·B | B·W, then B'·S | B·W, then S'·B | the same in sub-blocks of 32 |
|---|---|---|---|---|
| 24 | 38 | 42 | 43 | 40 |
| 80 | 55 | 52 | 56 | 61 |

A 2,000-square product reached 56 on that core in the same run. The layouts are within about a tenth of each other,
on a machine that was not idle. The first is kept. Padding rows to 368 columns gained nothing.

**What "a large matrix product" is.** The first try added up the rates of one product on each core: 2,420 Gflop/s.
Against that the pass (1,000 Gflop/s) reached 41%. One threaded product on the same cores reached 1,310, and that is
what `0001` says and what is used. The check is made with 80 jobs in the stack, as in `0002`. The stacks of the real
mix are narrower, so they are bound by memory and run further from that rate.

**A wrong guess: that the 60% check was enough.** At 210,000 rows the batch took 24 s beside a little other work, and
180 s on a crowded machine, because every pass waits for its slowest core. The large product was slowed too, so the
check passed, and the burst's ratio came out at a flattering 0.58. The batch now also measures what other processes
took, and does not count above 5% of the cores.

**A known softness.** `0001` stacks the jobs of one cohort. Stacking all 80 over all rows, with masks, reads the data
once an iteration instead of once a cohort. The benchmark prints the time of that pass; 300 times it is the figure
that a still better expert would reach. For the unshared mix the gap is wide, since every stack there holds one job.

## The peer's best setting

`verification/peer` runs the same jobs on SystemDS through the same shaper. The shaper charges a round trip for each new
connection, as a real link does, and SystemDS opens one for each request. The proxy of `0001` did not charge that.

Federated instructions an iteration, from SystemDS's own statistics:

| Script | Unchanged | Tuned, scores stay at the workers | Tuned, scores are gathered |
|---|---|---|---|
| Logistic on a cohort | 4, and the scores are gathered | 5 | 2 |
| CG on a cohort | not counted | 1 | 1 |

Gathering moves 16.8 MB each way an iteration on the stand-in, so which tuned form wins depends on the size. The command
runs both and counts the better. The tuned scripts also spare SystemDS a copy of the data for each job's columns and cohort.
