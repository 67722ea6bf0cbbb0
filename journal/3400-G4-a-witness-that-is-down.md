# G4: an old ledger passed while the sites that knew better were down

Component: ledger. Status: current.

**Found by** a model's review of [the first fix](2004-G4-a-restored-machine-outvotes-results.md). North is down, the coordinator is snapshotted, and jobs complete at south. South goes down, the snapshot is put back, and north connects. After 6 s the later jobs were 404. When south came back, the leader's first beat overwrote what it remembered.

**Cause.** Silence for 6 s was taken for "I have seen nothing later".

**Fix.** Before its next term, the ledger stores each silent site with its own progress (`UnheardSites`), so the question outlives restarts and leaders.

- Until the site is heard, a job that the ledger lacks gets 503. Other jobs run.
- The site is sent no progress, so it still has its answer after any crash. Its first heartbeat now carries that answer to a leader too.
- If it is ahead, nothing more is accepted or completed, and the ledger refuses as it would have at its start. The answer is stored, or one more restart would pass.

An independent model-run check of clients' records then showed a wider case: three that were put back went on 6 s after their own start, though no site had connected yet. Without a receipt they now wait for the first site, as a lone coordinator does.

**Cost.** After their machines restart, three coordinators accept no job until a site connects. After all three coordinators or a lone one's machine restart while a site is down, a mistyped or expired id gets 503 until the site connects or is removed.

**What stays.** Until the site is heard, the coordinator cannot tell this from a reboot during an outage, in which promise 5 wants other jobs to run. So it still believes what it knew of that site, and a job leaves out a dataset that the site first published after the snapshot.
A `request_id` of the lost time makes a second job, and lists lack the lost jobs.

| Not taken | Against |
|---|---|
| Distrust what the ledger knows of a silent site, as after a restore | Every reboot during an outage would stop every job that does not name its sites |
| Refuse unknown `request_id`s | Both clients send one with every job |
| Confirm a new dataset only once most sites have witnessed it, and hear most at a start | It would close the gap, but needs an acknowledgement from the sites, and a quorum that changes with their list. Not built |

**Tests.** `OldLedgerTest`, `LedgerWitnessTest`. `MembershipTest.aLedgerThatWasPutBackLeavesOutNoLender` is expected to fail.
