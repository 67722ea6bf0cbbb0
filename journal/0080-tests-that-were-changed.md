# Tests that their authors changed

Component: testing. Status: current.

A test that is changed must stay as strict, in the judgement of someone who did not change it.

| Change | Verdict |
|---|---|
| `Simulation.settle` stops after six hops a tick | **As strict.** It was there at the file's first commit, so it was judged by taking it out. All 33 cases of `OutageTest`, `StampsTest` and `GatewayTest` passed, and none needed a seventh hop. It binds only jobs that never stop, whose test could not otherwise move the clock |
| An empty group's mean is 0 in the reference (`03c636f`) | **As strict.** SystemDS's source returns a running mean that starts at 0. The reference had no finite answer for such a script, and now has one to match |
| `d26d26b`: a scenario and the breaks | **Stricter.** A trial that breaks down still fails |
| `191db64`: any coordinator fault in a trial excused a second attempt | **Weaker.** Undone in `213ff13`. Its other change, to the number of clusters at once, alters no trial |
| `b33f64f`: process ids, and vectors in flight at each random fault | **Stricter.** The seed draws the same faults |
| `213ff13`: any line may go back one step | **Weaker.** Since `d4dbeb9`, only the line of a try that had been given up may |
| `213ff13`: late replies stutter, the broken gate also lies, and steps are counted | **Stricter** |
| `f3f7d36`: the new count of steps allows one more for each site fault that the job met | **Right.** A replay costs one step (`0020`). It is looser than the bound that failed, and stricter than the first checker, which had none |
| `f3f7d36`, read by a second person | **Weaker than before, and wider than its reason.** The old bound was wrong for a killed site. But the new one also grants a step for each pause and cut, though a pause cost none in `site-paused`. A long job in `random` met 55 site faults and took 17 round trips beside its loop, so up to about 40 wasted steps would pass there. It stays tight where faults are few. It should count only faults that can lose a vector |
| `41d881a`: tokens are found by name (`0074`) | **As strict.** No check changed. Up to 999 analysts it picks the same token, and beyond that the right one. Local clusters never had the fault |
| `2c0076d`: SystemDS may crash on one sampled script in twenty | **Weaker, and wider than its reason.** Its reason is true: script 340 of seed 1 throws `IndexOutOfBoundsException` there. But the test excused any failure, also a script that SystemDS rejects as invalid, which is the kind of fault that it once found (`0050`). Up to 4 of 99 scripts went uncompared. The examples stayed strict. It now excuses nothing: on that one exception the script runs again without SystemDS's rewrites, and must agree. Script 340 then does, to 2.5e-15 |

## The privacy suite, since `bb27917`

| Change | Verdict |
|---|---|
| Two clamps moved to `beyond/` | **They obey the rules as written.** Each summed vector has two common values, so it is not constant on all but a few rows. They do reveal a row. By `0018` the first would be refused if its mask were written as a cohort, so the line depends on spelling |
| Three versions with new keys or another column count as lawful | **They obey rule 7 as written,** since every row differs. But adding a column while correcting one borrower is a likely slip, and is not caught |
| The mean keys in `TableTest` and `RecoveryTest` | **As strict.** They are exact, and were worked out again by hand. The rounded mean stays within the keys' range |
| `prod` over rows may fail as unsupported | **As strict** for privacy: it must still fail. It no longer tests the gate |
| The lawful slice of a whole site was deleted | **Weaker.** `0004` allows that slice, and the engine refuses it. `0060` says so |
| `size-of-tiny-dataset` is new in `beyond/` | **It does not obey rule 3.** A count of 20 rows is a cell with 20 contributors. The federation map needs it, and `docs/security.md` lists it |

Since then the first clamp, the three versions, `prod`, the slice and the tiny dataset have all been mended (`0101` to `0103`).

## Since `e140a4b`

Every modified or deleted test file was read by someone who changed none of them. These verdicts are from reading.

| Change | Verdict |
|---|---|
| `carries-on` grants a step only for a kill, for rot, or for a cut as long as a lease | **Stricter.** A pause and a short cut grant none. The two steps beside the loop are unchanged, though one now goes to verifying |
| `first-attempt` excuses a job that met rot at one of its sites | **As strict.** Only `site-rot` rots a site, and there a new attempt is what `0106` promises |
| `fifty-rows` lets a model's line of one cell claim all of the site's rows | **Weaker, and wider than its reason.** Only a model that masks its rows asks for a `Bound`, but every model was excused. Those that filter with `removeEmpty` are checked as before again. For the masked ones, a line of one cell that overstated its rows in just that way would still pass, since a log line does not say what was asked |
| The SystemDS sample must answer every script, on one exception without its rewrites | **Stricter.** Nothing is excused. The script, the data and the tolerance are the same in the second run |
| `prod`, a clamp, the size of a tiny dataset and three versions move among the refused | **Stricter.** Each must now fail with a privacy code |
| `spike-among-decoys` is written anew | **Stricter.** Its old text is kept word for word among the refused, and the new one shows that the attack still works |
| A tall `solve` went to the lawful scripts and came back | **No change** in the end. The hostile script is as it was |
| `releases.dml`: `svd(X)` fails where `U` is written, and `X %*% t(X)` is now used | **As strict** about what leaves. The singular values and `V` follow from X'X, and are lawful. Two cases are new |
| `DriverTest.onlySoManyMasksBecomeFilters` passes over bounds | **As strict.** A bound has no filter by design. The others are checked as before, and there must be some |
| The console may not call `localhost`, where it used to be another coordinator | **As strict** for the rule as it now stands, which admits the other coordinators (`0123`). The browser resolves that name and accepts its certificate, and the test still needs the report of `connect-src`, so it cannot pass for another reason |
| `test_a_file_is_explained` expects 9 round trips, and not 7 or 8 | **Exact, where it was a range.** It records a real cost: the closing round trip of `0106`. So do the expected plans |
| `lone-passes-are-dear.plan` chooses the centre, and no longer the sites | **As strict.** The scan still loses, which is its point, and another plan still pins the choice of the sites |
| `KernelAgreementTest` goes through carpools | **Stricter.** Still exact, and still every height to 9. It adds five cohorts at once, empty and full ones, and up to 2,590 columns |
| `LostDiskTest`, `ProbationTest`, `FailoverTest` | **As strict.** No assertion is gone. Waiting for a witness cannot help the four older kinds of loss, whose marks are current or absent |
| `TableTest` no longer asks a tiny table to hide its keys | **Stricter.** `GatewayTest` shows that such a table is not announced at all, at one row under the threshold and not at it |
| `UpCommandTest` no longer expects `--workers` to refuse; the two `WarmUpTest`s | **Right.** Workers exist. The coordinator's test moved, and runs whole jobs. The site's runs every plan, shortened |
| `verification.plans` has other pairs | **Another workload**, chosen by the planner's author so that each alternative can win. Its figures cannot be compared with those of `0055` |
| The edges of arithmetic leave out two known gaps | **As strict.** Both scripts are new, and are strict expected failures. They are two wrong answers that the engine returned until `899e631` (`0131`) |

## Replays on workers, and two new sizes (`17e46b9`)

`workers-lost` failed `carries-on` with 310 steps for 300 iterations, and every answer right. Its author then widened the
bound and corrected `docs/workers.md`. This verdict is from reading the code. The failed run's record was not read.

**The first bound was wrong, and no promise of the design was broken.** It took one replay for each fault from that
document. But a kept vector is only a cache, and `0112` already said that a shard which moves finds nothing. A worker that
leaves and returns moves its shard twice. That costs time only: the last replay in `RoundTrip` needs nothing that was kept.

**The new bound is weaker, and partly wider than that reason.** Two steps for a worker's fault are right. `2 + workers` for
the master or the gateway is an estimate. Its own reason gives `1 + workers`, while `Roster` can move shards both when a worker
first answers and when it is ready. Those moves are the system's choice: a gateway that scanned until its workers were all
ready, or a deadline had passed, would need two. A job that meets all five faults may now take 318 steps, where it had 307, so
eight more than were seen would pass. Starting over, or replaying at every step, is still caught. To be as strict again,
the gateway should wait in that way, and the bound should be two for every such fault. Until then `workers-lost` has failed its
first bound, and a pass is a pass of a looser one. Without workers the allowance is exactly what it was.

**Since then** the gateway waits in that way (`0112`), and the bound is two for every such fault. `workers-lost` passed it at
`small` in both runs: one before and one after the way of noticing a lost master was rewritten.

**The new sizes change no old one.** The patience of `small`, `full` and `stand-in` is still 600 s, and their
arrivals are unchanged. `half` and `stand-in-slowly` are lighter loads, with 1 and 0.75 arrivals a second for 2, and the latter waits four times as
long for a job to end. A pass at either is not a pass at `stand-in`. The deadlines of promise 5 are the same at every size.
The earlier `f0ac004` did change two workloads, as `0133` says: the stand-in's publisher is a smaller lender, and at `small` the
partners hold fewer rows.
