# T2: A link that drops large packets hangs jobs, with every health check green

Component: jobs. Status: current.

Found by an independent model-run check of the promises under faults. Behind a relay that stalled at the first write of over 1,400 bytes, a job ran for 325 s and never said what it waited for.

**Cause.** Only heartbeats counted, and they are small and take the main link. Nothing watched either link from the site to the coordinator. Where the site did notice, its new session's first heartbeat started the 120 s again.

**Fix.**

- Beats on the bulk link carry receipts for both links. If a message is outstanding and no byte has come between two receipts, the site keeps its heartbeats back, so the 120 s begin then. After 8 s it hangs up (`DeliveryWatch`).
- A call's headers are padded to 6 kB in each direction, so a path that drops full packets gives no new session. From there on it is an ordinary outage, which `waiting_for` and `/health` at both ends already show.
- After a stall with the leader the site dials all coordinators again. Otherwise the followers would seem to hear it, and the lead would go to each in turn ([T1](2501-T1-a-leader-without-sites-keeps-the-lead.md)).
- A path may pass the padding and still stall at every try. `FutileTries`, which masked builds already had, now ends such a round trip too, after about 135 s.

A slow link was also taken for a dead one, since beats wait behind a long request and heartbeats behind many answers. Now the site repeats its heartbeat while a request is arriving, and answers stand in for heartbeats that are 20 s overdue.

| Not chosen | Why |
|---|---|
| Heartbeats on the bulk link | Each needs a line in the boundary log, and would wait behind a long answer |
| A deadline for a round trip | A pass may rightly take many minutes |
| Adding up the silences of successive sessions | Two short, unrelated faults in one long pass would fail the job |

The first version hung up on all after a stall with any coordinator. An independent model-run test of it found that a slow link to one follower then failed jobs: its announcement took over 8 s, no beat came on the main link meanwhile,
and the site hung up on the leader every 9 s. Now beats come from the start, and a follower's stall ends only its own session.

**Tests.** `StalledLinkTest`, `GrpcLinkTest`, and the scenario `lossy-links`. All imitate the fault above TCP. No real MTU was changed.

**Cost.** 24 kB for each session, and some 15 bytes in each bulk beat, which extends protocol 5. Behind such a path even the smallest jobs now fail, by name.

**What remains.** A path that stalls at every try fails its jobs late. A try takes about 9 s, of which 6 pass before it is known to have stalled. So proof that the fault outlasted 120 s can come as late as 135 s,
and an earlier verdict would fail jobs for a fault of about 115 s. Faster receipts would be needed. `StalledLinkTest.aLinkThatStallsOnEveryTryFailsTheJobOnTime` is expected to fail.
