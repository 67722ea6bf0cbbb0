# Tests that their authors changed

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

## Changes that still want a second reader

| Change | Its author's view |
|---|---|
| `carries-on` grants a step only for a kill, for rot, or for a cut that lasted as long as a lease | Stricter than `f3f7d36`. A pause grants none. The two steps beside the loop now include the one that verifies (`0106`) |
| `first-attempt` also excuses a job that met rot at one of its sites | Only `site-rot` has such a fault, and there a new attempt is the right outcome |
| `fifty-rows` lets a model's line of one cell claim exactly all of the site's rows | The check took every aggregate of a job to rest on its cohort. The count behind a `Bound` rests on all rows, and failed it with a true claim. That number is recounted too. A cohort of under 50 rows may still release nothing |
| `LostDiskTest` has a fifth kind of loss, and waits for a peer to witness the victim before each | The four older kinds are checked as before |
| `ProbationTest` gives the node one peer's word at each restart; `FailoverTest` expects a longer word | They follow `0107`. No assertion was dropped |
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
