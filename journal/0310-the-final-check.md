# The final check

Component: testing. Status: record.

**Problem.** Predicted loops, resumed attempts, checked block reads and the log's archive were all new, and their authors had changed the fault tests
to fit. A reader who wrote none of the code listed what the promises and the documents claim, read every change to a fault test since `da25af2`, and ran the checks.

## The claims

[`docs/verification.md`](../docs/verification.md#the-claims) maps the five promises to their checks. These are the newer documents' claims.

| Page | Claim | Check |
|---|---|---|
| `recovery.md` | An attempt outlives its leader at its pinned versions, no stamp is used twice, and only unstored steps are repeated | `resumes`, `pinned-version`, `one-attempt`, `carries-on`; three breaks |
| | Step numbers go on from the last that any site saw, and `round_trips` includes the lost ones | `ResumptionTest` only. **Added** to `one-attempt` and `stats`, unless a site of the job died too |
| | A job's stored replies go when it ends | two Java tests with no snapshot in the way. **Added** to `freed`, and found untrue: see below |
| | An unreadable piece or a lost version costs a new attempt. The replay keeps its plan | `ReplayTest`, `FailoverTest`, the simulator |
| `prediction.md` | The result is the script's own last iterate, under every kind of fault | `right-answer` in `predicted`; the differential fuzzer's `loops` |
| | About 12 round trips; which loops are predicted | `test_predicted_loops.py`, `PredictedLoopsTest` |
| `security.md` | Every evaluation is gated and logged under the job's attempt and version. A refusal ends the prediction | `fifty-rows`, `pinned-version`, `test_predicted_loops.py` |
| | A site with approvals is asked for no survey. The seven rules; every byte is in the log; the attacks that work | `bin/test privacy`, `bin/fuzz` |
| | Who can make a release, and the reading list. Served ranges survive a lost disk | `BoundaryTest`, `bin/test joined` |
| `operations.md` | The chain runs on through the archive, whatever happens to the site's disk | `LogArchiverTest`, and kills with the disk kept. **Added:** the scenario `log-archive` and the break `archive` |
| | Tampering fails the audit. Protocol versions; the first release's state; a thread's death | `test_log_archive.py`, `GrpcLinkTest`, `test_upgrade.py`, `FatalErrorsTest` |
| `limits.md` | The numbers; a known excess is refused at once | compared with the constants by hand; `KnownLimitsTest`, `JobLimitsTest`. Most limits are reached by no test |

Left without a check: that a new leader's prediction makes the same random choices, and that a job risks only half a second. The checker allows five. Both affect only time.

**The new `freed` check failed on its first run,** with three files left. That is no leak: a snapshot keeps the files that it names until the next one. The
page was wrong, and the check now counts only files that the newest snapshot does not name. Nobody else has read that change.

## The changed tests

| Change | Verdict | Done |
|---|---|---|
| `RotTest` and `RotBeforeDeathTest` became `CorruptionTest`. Corruption no longer excuses a new attempt | Stricter: nothing may be released from a corrupt block | |
| The break `rot-at-start` went | Right, its safeguard went too. `rot-then-death` can still fail: it caught the break `rot`, with 24 wrong answers | |
| Stamps are compared for each leader | Weaker: steps could go back under a new leader. Exempting a lost leader's last step is sound | the checks above |
| A lone zero may claim no rows (`9eb7db3`) | Sound, but wider than its reason | allowed only to logistic descents |
| Carried loops were forced to step | Weaker: no fault met them on the planner's own plan, and the force was not needed | undone |
| The burst's scripts are unchanged, but now predicted | Lighter: the kill at iteration 180 met 15 open jobs | `--step-burst` gives the old load |
| `predicted` holds its loops while the leader is struck (`9eb7db3`, `8cdfe53b`) | A new scenario, and no check of an answer was touched. Its leader faults come together with a lender's pause | |
| `test_a_failover_is_invisible` kills late, and requires one attempt | Stricter there, but the kill at the start was gone | both cases run |
| The console's test waits for round trips, not for attempt 2 | As strict | |
| The simulator accepts a lost version | It did so for any attempt | only for a resumed one |
| One line vouches for 15 heartbeats | As strict in `test_log.py`. `GatewayTest` had been cut from 5 s to 2 to avoid them | 5 s again |
| `ReplayTest` has another script; `ResumptionTest` waits 65 s and not 220 | As strict; stricter | |
| `LostWorkersTest` and one `CorruptionTest` ask through a product | As strict | |
| The ledger's, the store's and the masked exchange's tests | Only renamed, or added to | |
| A metric of the workers was renamed | Three tests of `bin/test workers` asked for the old name | mended |

**Tests that no longer scanned.** Since `9cd5077` a site answers a repeated plain sum from memory. To find the tests that this had emptied, a copy of the engine logged each
such answer with the test that was running, over the Java tests of the site, the workers, the masked exchange, the links and the simulator. Six had lost something:

- `GateAgreementTest` asks twice, because the gate uses remembered evidence the second time. All 672 of its cleared second questions came from memory instead. The
  fuzzers `gate` and `step` ask twice for the same reason. Both now clear that memory in between, and then ask a third time. They found nothing.
- `KeptValuesTest` never rebuilt an evicted cohort. `LostWorkersTest`'s folds were not summed again after the loss. Two cases of `ResumptionTest` never read their pinned version
  under the new leader. They now ask through a product, and so does `OutageTest`.

The checker's loops and the simulator's have products in every step, so they always scan. The breaks `rot` and `pinning` show it.

## The runs

All were on eight cores, at size `full` with seed 11 unless said otherwise. The breaks were built by compiling the patched files into a copy of the jars.

| Engine | What ran | Result |
|---|---|---|
| `e55a462` | 20 runs of 19 scenarios, four of them with workers and masked joins; 12 breaks; `bin/fuzz 420`; 4,000 scripts and 300 loops from seed 7100000 | all passed, all were caught, and nothing was found |
| from there to `acf157b` | 14 runs, and 3 at size `small`, with the new checks; the breaks `archive`, and `rot` under `rot-then-death`; `bin/fuzz 600 gate step` | `log-archive` and `leader-lost --step-burst` failed the first form of `freed`. In the second, a snapshot named every file that was left. The rest passed |
| the same | `outages --size stand-in-slowly` | stopped without a verdict, since its disk had only 2.3 GB free |
| `acf157b` | [the whole round](1402-past-verdicts-and-fault-runs.md#what-it-printed) | 25 of 26 runs passed, and all 13 breaks were caught. **3 of 4,000 random scripts were wrong,** and are not mended. `bin/fuzz 420` found an HTTP 500, which is, and timed out on an endless loop |
| `d15343d` | after the cure below | `coordinator-disks`, `resumed`, and `leader-lost` with masked joins passed. The same 3 scripts were wrong, and none of the 300 loops |

**The run that failed** was `coordinator-disks`, on the new check of step numbers. A leader had closed an attempt and died before committing its result, so the site had
forgotten how far it had got. No promise was broken. The check could have excused that case, but the log could then no longer be read as one sequence of steps, and `round_trips` would be short.
A site now remembers the last step of its 8,192 latest closed attempts, and `ResumptionTest` has the case.

**The whole round was not repeated after that cure,** nor after the changes that came with it. `git log acf157b..` lists them.
