# Why a fifth of the cores were idle

Component: scan. Status: superseded in part by [0240](0240-passes-that-pace-themselves.md).

*Superseded in part by [0240](0240-passes-that-pace-themselves.md): there are no convoys.*

**Problem.** In the burst's steady state the cores were 70 to 80% busy (`0054`). The sites' boundary logs show when each site
answers each step, and so who is last.

The figures are for the burst's 80 logistic jobs on the stand-in, on 24 of the Xeon's processors, in windows of 7 to 10 s on one
running cluster. Other tenants moved the lenders' processor time for an iteration between 7.1 and 10.4 s, so the share of the cores
that was busy says more than the time does. The settings were switched by a patch that was not committed.

## The largest lender stood still

It was last in 290 of 290 steps. Its collector stopped it for 55 to 80 ms in every 0.6 s. Each job had seven arrays of evidence
on each of 13 threads, and they lived just long enough to be copied. Now a thread holds only the open batch, and adds it to the
job's total under a lock (`f23842e`). The pauses are 8 to 19 ms in every 0.8 s.

That alone did not shorten the iteration. Other sites became the last in turn.

## Convoys, and the distance between them

| | Iteration, ms | Busy | Lenders' seconds |
|---|---|---|---|
| Two convoys, one WAN round trip apart, as in `0054` | 437, 419 | 0.80, 0.79 | 7.1, 7.1 |
| **Two, half of their own round trip apart** | 383, 375 | 0.80, 0.80 | 7.2, 7.1 |
| Three | 448, 387 | 0.82, 0.84 | 8.7, 7.7 |
| One | 411 | 0.73 | 7.1 |
| None | 396 | 0.83 | 7.7 |

A convoy is away from the sites for well over the WAN's 80 ms: it waits for its last site, and 1.6 MB goes each way through the
coordinator's one link. `0054` had tried this distance while the cluster was still warming, and saw nothing.

## A site that lags takes both convoys with it

The logs then showed a small site ending both convoys within 20 ms of each other. It had fallen behind, the next convoy had
boarded, and the first had to share its last blocks. So all the other sites waited for both.

A newcomer now waits if those aboard have under 60% of their lap to go, and will need under 250 ms for it (`Circle`). A lap of
minutes is shared as before. It was timed without the limit of 250 ms, in turn:

| | Iteration, ms | Busy |
|---|---|---|
| Boarding at once | 435, 422, 409 | 0.85, 0.85, 0.83 |
| **Waiting for the home stretch** | 397, 389, 390 | 0.89, 0.87, 0.88 |

**What it costs.** A short job may wait 250 ms more for each pass. The two convoys share fewer blocks: the lenders read 16 to 17 GB
an iteration, against 13.

## On the whole burst

The gain is smaller than those windows promised. On the EPYC, with half the rows and 60 iterations, the p99 was 49.2, 40.8 and 40.4 s
with these changes, and 43.0, 38.1 and 40.7 s on another such machine without them. On all 32 of the Xeon's processors the stand-in took
134.0 and 112.3 s, around a run of 156.1 s at `e140a4b`; that includes a start which is about 7 s shorter. There 16% of the cores
still idled, and the copy took 27%, far more than on 24. The changes have not been timed alone, in turn, on the stand-in. One convoy
and reading in place (`0081`) both deserve another trial on a full machine.

## Wrong guesses

- *That the sites' weights and threads were at fault.* Equal weights, half the niceness, and twice or half the threads gave 0.79 to
  0.85. Half the threads was the worst. Nothing was changed.
- *That fewer passes would save processor time in proportion.* One convoy read 9.5 GB an iteration and two read 16.7, for the same
  7.1 to 7.2 s. While one hyperthread waits for memory, its sibling has the multipliers.
- *That a quarter of the sites on a quarter of the cores is a fair model.* There the new distance gained 19%, and here 11%.
