# Faults against predicted loops

Component: testing. Status: current.

**Problem.** A predicted loop is over in a few seconds, so a fault that is timed for iteration 180 misses it.

**Decision.** The scenarios keep their timing, and their carried loops are forced to step. Each gains two stepped descents, and an analyst who
runs predicted ones without pause. The new scenario `predicted` aims every kind of fault between two passes, and is inconclusive if it cannot show that it did.

**The checker was wrong in two ways.**
- Every scenario failed `fifty-rows`. A prediction counts the rows that break its assumptions, and a count of zero has `min_rows` null, as the log's format
  says. The check now admits a null only on a line with the hash of a lone zero.
- `predicted` was inconclusive twice, because a leader that is cut off or paused shows no progress. A lender's pause now holds the loops while the leader is struck.

**The system was wrong in four.**

| Run | What failed | Cause | Cure |
|---|---|---|---|
| `joins` and `memory`, small | `freed` | An attempt that ended across a failover was never closed at the sites, and held its version for three minutes | A site drops an attempt that its leader has not named for 30 s |
| `outages`, `stand-in-slowly`, at `fc19b56` | `fails-by-130-s`, 10 times; the three that were printed at 130.9 s | 80 predictions computed at once on the new leader. Plain API requests took up to 4.8 s | `ComputeTurn`: no more compute at once than there are cores |
| the same run | `others-proceed`, 7 times | Before the leader's death a light step took 6 to 21 s at the largest lender, whose threads were shared equally with the predictions' passes | Short jobs have four times the share |
| `leader-lost`, full | `stays-up`, and with it `resumes` and `carries-on` | Three coordinators that had each led held 8.0, 7.5 and 6.7 GB, and the kernel killed one on a 32 GB machine | **None yet.** With `G1PeriodicGCInterval` a second run passed, but two coordinators still held 7.9 and 7.3 GB to the end, so the flag was taken out again |

Lowering the job threads' priority was the other cure for the second. It was not built: where the nodes share a machine and the kernel does not
group them, it would put every job behind every scan. What the second and third cures do to the burst's p99 was not measured by itself.

An earlier run of `outages` was stopped without a verdict. Its disk had 2.3 GB free, nearly all of it the spill's reserve, so the carried vectors took turns.

**Runs.** All 21 scenarios passed at size `small` or `full` between the first cure and the second, but for that run of `leader-lost`, which passed at `small`.
All 12 deliberate breaks were caught by their claims.

`outages` at `stand-in-slowly` then ran once more on eight cores, with its limits unchanged, and **passed**. That build had the second and third cures, and also
the scan's new pacing and a cheaper perturbation, so the credit cannot be divided. Its 670 answers were within 2.5e-11, and 78 predicted loops were struck between passes.

    without partner-1, 38 waiting jobs failed between 125.8 and 126.0 s; it was back 3.5 s after the cut had healed
    meanwhile 34 other jobs came and completed, in a median of 1.2 s
    without lender-14, 122 waiting jobs failed between 125.3 and 125.4 s; it was back 1.2 s after the cut had healed
    meanwhile 29 other jobs came and completed, in a median of 2.6 s
