# H2: one script ran a site out of memory, and other jobs then hung there

Component: scan. Status: current.

**How it showed.** A factor of 20 by 2,000 on 100 segments, or 30 sums of 200 steps on 8,192 columns. The link dropped again and again, and later jobs
that asked for the same sums waited for ever.

**Cause.** A program was compiled for each cohort before anything paid for it, and a step's charge was clipped to the limit instead of being refused. The `Error` escaped
on the link's thread, past the return of the pin and the reservation, and left unfinished futures in `SharedAggregates`. The coordinator then sent the step again.

**Fix.**
- Padded factors and constant registers are made by a consumer's first accumulator, after admission, and are charged to it.
- `PlanMemory` works out what the rest of each plan takes. A step pays for its largest plan, or for up to 32 MiB of them, and `PlanQueue` makes them in turn, off the link's thread
  unless they are small. What can never fit is `LIMIT_EXCEEDED`. A pass keeps its memory until its accumulators are merged.
- An `Error` in a step completes every future and returns the pin and the reservation. One that reaches a link's thread ends the process.
- A site that dies for want of memory records the jobs in hand (`Suspects`). They then run one at a time, and the third death bars a job.

**Tests.** `StepMemoryTest`, `SuspectsTest`, and the barred job in `GatewayTest`.

**Cost.** Steps are charged more, so more of them wait, and one with over 32 MiB of plans takes several passes. One product that is not a table of moments may have about 2 million cells, where
up to 4.2 million were tried. A new file, `suspects`, may appear in `mark_dir`. No change of protocol.
