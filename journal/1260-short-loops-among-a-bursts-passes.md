# Short loops among a burst's passes

Component: scan. Status: current.

**Bug H12, again.** `outages --size stand-in-slowly --seed 4102` had passed once after [0582](0582-short-jobs-on-overloaded-cores.md). At `704b5594` it failed
`others-proceed`: loops of 12 steps on the loans took 135 to 149 s during a partner's outage.

**Causes,** from the boundary logs and from timing each pass at the largest lender.

1. The check of ranges adds one round trip, with a second pass of 2,600 operations a row. That is just above what is urgent, so it shared a pass with 80 descents, for 36 to 73 s.
2. An urgent step took 3 to 8 s, and a rebuild 15 s. Urgent passes are shared with the early steps of the whole burst, and slow down for them.
3. The largest lender had 0.6 to 1 of the 8 cores. The other sites, having answered the short loop, went on with long jobs. No weight within one site's scan reaches that.
4. A partner has all 2.1 million rows, but a local cluster gave it cores by its bytes: two threads, and half the largest lender's weight. Twenty short loops piled up there during a burst.

No wait for admission, or for memory at the coordinator, was seen to matter.

**Fix.**
- `ServiceClass.TINY` has a young job's steps of up to 1/32 of a read, or 1/16 for its first. It also has the rebuilds and checks of a job that has had no other passes, unless they are heavy. Its weight is 256, where urgent passes have 16. [1261](1261-a-review-of-the-tiny-passes.md) replaced that weight, and repeated the run.
- `CoreBackoff`: while such a job is away, a thread rests from costlier passes for eight times as long as it had to wait for a core, and at most 2 s.
- `CpuShare.ofPartner` gives a partner no less than the largest lender.

**Runs,** all with seed 4102 on eight cores. The first three had timing added and were stopped early.

| Engine | Result |
|---|---|
| Tiny up to 1/16 of a read, no rest | the burst's own steps crowded the class, and a pass took up to 14 s |
| Up to 1/32, with the rest | the first outage's jobs took up to 50 s, and ended 19 s before the deadline. A first step missed the class, and waited 88 s |
| With first steps, without the rest | they took up to 72 s, and the last had not ended 10 s before the deadline |
| `4687b1a8`: all but the partner's share, unchanged test | **failed**, with 7 violations. The first outage's jobs took up to 47 s, and ended 21 s early. In the second, the partner's loops took up to 110 s: cause 4 |
| `b22f31ae`: everything, unchanged test | **passed**. In the two outages the loops that count took up to 30 and 31 s, and the last ended 37 and 51 s early. One that came just too late to count took 34 s |

A job may have as little as 60 s, so that is a margin of about two, in one run. The first outage had been 16 s closer in the run before. H12 stays listed until the pass is repeated.

**Tests.** `TinyPassesTest`, and one in `WiringTest`. They show the rules and not the deadline. The passes that `SharedScanTest` builds now cost 10 operations and not 1, so that they stay in the classes that it tests.

**Cost.** On overloaded cores with a stream of short loops, the burst's tables took about 195 s where they had taken 45 to 97, and its other urgent passes up to 88 s. The benchmark's passes were not counted again. No format or protocol changed.

## What remains

- Tiny is relative to the widest table, so the same loop on a partner's 40 columns is not tiny. Nor is a short job of gradients on 400 columns, which now waits longer on overloaded cores.
- After a change of leader, a job that had to start or to be accepted waited about 15 s in two runs. The cause was not found.
- A site with workers batches tiny passes with its other short ones.
