# Suspending jobs, in place of an overdraft and lent places

Component: jobs. Status: current.

**Problem.** A job waited for memory while it held some. To avoid deadlock one job could overdraw, and four more rules had grown around that ([0588](0588-one-analyst-held-the-jobs-memory.md),
[1112](1112-an-overdraft-that-was-not-needed.md), [1211](1211-a-job-that-gave-way-for-ever.md), [1330](1330-jobs-that-wait-for-a-site-lend-their-places.md)). Still a large job could wait two days for another (H18),
and two outages could take every thread (H26).

**Decision.** A job that lacks room unwinds, stores its replies and is replayed from them later.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What stays? | The open attempt: its pins, stamps and counts. Only the last answers are dropped | Resuming as under a new leader. That needs a ledger entry, a round trip, leases without an owner and an exception in `LostLeaders`. It is used only if pinning itself was cut short |
| How is a job stopped for memory? | `hold` throws, at the latest before the next round trip | An interrupt. The language turns that into `CANCELLED`, which some 20 places catch. Only a job that waits for a missing site is interrupted, and a result that comes after that is thrown away |
| Who gives way first? | The one that asks. What it asked for is then reserved, and doubles if that is too little | Others, while it waits for them: it would hold memory for as long as their round trips take |
| Two jobs that cannot run together | Turns of 30 s, then 2 minutes, then 8 | Never suspending the oldest, which leaves H18. Equal turns, in which a job that only computes never gets beyond its replay |
| One analyst's jobs among themselves | No turns | A batch of equal jobs would only be replayed more |
| How full? | Waiting jobs are let in up to three quarters, large ones grow to seven eighths, small ones take the rest | Filling it, after which every growth is a suspension |

`OutageWatch` stays. Storing a job's datasets at its acceptance would not cover jobs that are already in a ledger.

**Figures.** On three cores of an overloaded machine, so only large differences would show.

| | Before | After |
|---|---|---|
| 24 loops that each grow to several 8 MB matrices, in a heap of 256 MB | 15.8 s, 16.7 s | 13.9 s, 19.6 s. Up to 4 suspensions each, and no added round trip |
| A burst of 60 jobs on 200,000 rows, in a heap of 1 GB: median and longest wait, once each | 124 s, 150 s | 87 s, 115 s, with 30 suspensions |
| Its bytes from the sites | 360 MB | 475 MB, presumably for large replies that were asked again |

With one of two sites cut off under 300 jobs of one analyst, 100 more on the other site ended in 5.4 s. They displaced 90 jobs in mid-loop and 10 that were pinning. Afterwards all 300 completed in their
first attempt, with the same bits as a job alone, and no boundary log had a stamp twice.

**Wrong guess.** Replayed results first seemed to differ in their last bit. They did so without any suspension too, on the old code as well, but only in a site's first seconds.

**What remains.** A job in a long round trip gives its memory up only at the end of it. If all the jobs that wait for a broken link between two sites are suspended, nobody tries the link for 40 s, and they may fail late.

## H1, settled

A job that kills its leaders while the ledger says that it waits for the sites was tried without end. The count of leaders that were lost in a replay now covers all that are lost without a new stored reply, so 100 end any job.

The limit of 20 stays, and is now a stated limitation. As [1114](1114-leads-about-the-coordinator.md) found, a culprit and a job whose leaders were killed from outside leave the same ledger. A limit of a few would fail good jobs
in a rolling restart, to guard against a script that nobody has found. The test that asked for that limit is replaced by one of the new count.
