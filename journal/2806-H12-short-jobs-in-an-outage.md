# H12: Short jobs outlasted another site's outage

Component: jobs. Status: current.

**Found by:** the promise checker's scenario `outages` on overloaded cores ([1402](1402-past-verdicts-and-fault-runs.md)). It had not run since the scheduler was replaced ([1595](1595-sharing-the-scan-by-service.md)).

**Run again, as it stands:** `outages --size stand-in-slowly --seed 4102` on eight cores, while the machine's other cores were busy. It passed, in 17.6 minutes.

| Missing site | Jobs that waited, and when they failed | Other jobs that came meanwhile and completed | Their median |
|---|---|---|---|
| partner-1 | 38, at 125.9 to 126.1 s | 37 | 1.0 s |
| lender-14 | 258, at 126.5 to 128.4 s | 28 | 2.0 s |

All 538 answers were right, the worst by 3.1e-11. In its last three minutes other tests shared its cores, so its processes were given a higher priority.

**Fix.** None was needed beyond that scheduler. This is one run, and the old scheduler also passed twice before it failed again, though with little margin.

**Test.** The scenario itself, by hand. The test that only named it as expected to fail is gone.
