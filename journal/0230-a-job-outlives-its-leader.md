# A job outlives its leader

Component: jobs. Status: superseded in part by [7601](7601-an-outage-costs-its-own-length.md).

**Problem.** A new leader began every running job again. A job of 30.6 s took 60.5 s when the leader died at iteration 280, and with a death every 20 s none of
64 long jobs ended. `0006` had rejected resuming, for fear of mixing attempts.

**Options.** Only the last was built (`fb68fe5`), so the reasons against the others are arguments and not measurements.

| Option | |
|---|---|
| Store the interpreter's state now and then | every kind of value, the perturbed runs and the pending questions would need a stored form that outlives a release |
| Have the followers run each job alongside | three times the central work, and a lone coordinator gains nothing |
| Begin a new attempt, and evaluate the old iterates in one stacked pass | the sites do all the arithmetic again, and it fits only loops |
| Store the combined replies, and run the script again over them | **chosen** |

A run is a function of its script and its replies, which the accuracy check relies on already. A reply is stored under the hash of its question, so a replay that
goes astray finds nothing, and asks the sites. It cannot be given a wrong value. [`docs/recovery.md`](../docs/recovery.md) has the steps.

**Three things that the replies alone did not give.**
- *The same plan.* It rests on the sites' rates and on which tables are shared, and a new leader sees others. Another plan asks other questions, and would find no
  stored reply. So what the planner was told is stored too (`RecordedConditions`).
- *Stamps that are never used twice.* The attempt stays the same, so each leader numbers its tries from a hundred thousand of its own.
- *A bounded ledger.* Large tables are left out, since the sites cache them. A job risks a fiftieth of the time that it has run, so a job of two days has some hundreds of pieces.

**Measured** with `python3 -m verification.benchmarks.failover`, on 8 cores of an AMD EPYC: three coordinators, three sites of 3,000 rows by 400 columns, 80 ms, and
`loops=step`. Every answer was within 2e-15 of NumPy, and every job ended in its first attempt.

| 300 iterations, leader killed at 270 | Undisturbed, s | Killed, s | Ratio; the target is 1.3 |
|---|---|---|---|
| logistic descent | 27.2, 27.7, 27.7 | 31.3, 31.1, 32.4 | 1.15, 1.12, 1.17 |
| a carried vector | 27.9, 27.5, 28.0 | 32.8, 32.3, 32.5 | 1.18, 1.17, 1.16 |

The killed runs made 4 to 8 more round trips, which is under a second. We take the rest to be the election and the sites' dialling in, and did not time those apart.

| 64 such jobs, and a leader killed every 15 s | Leaders killed | Seconds | Completed, and right | Round trips of a job |
|---|---|---|---|---|
| logistic descent | 5 | 87 | 64 | 314 to 325 |
| a carried vector | 9 | 147 | 64 | 338 to 347 |

**Broken on purpose**, with `python3 -m verification.faults.breaks resume-version resume-stamps resume-replay`:

| Break | The promise checker finds | Simulated seeds that fail, of 24 |
|---|---|---|
| The attempt carries on at the newest versions | 14 wrong answers, one of them off by 0.11 | 6 |
| A new leader numbers its tries as the last one did | stamps that two coordinators shared | 8 |
| The stored replies are ignored | 6 jobs that repeated their steps, one 470 for 300 iterations | not a claim of the simulator |

**Left.** These sites are small, so the time is that of round trips. On large ones the pass that rebuilds a carried vector does all the arithmetic of its chain (`0109`).

**Afterwards.** Both benchmarks were run again on 8 cores of a 32-core machine that other work overloaded, so the times say little. Every answer was within 2e-15.

| Engine | Run | Load average | Result |
|---|---|---|---|
| `929bbce1` | `once` | 12 to 26 | 1.09 times as long |
| | `once`, carried | 30 to 100, rising in the killed run | **1.52** |
| | `repeated`, both scripts | 25 to 180 | no verdict: the benchmark's polls of 30 s outlasted every leader, and it gave up after 180 s. It now polls for 3 s, which a second reader checked |
| `6f30a8a8` | `repeated` | 38 to 148 | all 64 right, after 12 kills in 183 s |
| | `repeated`, carried | 130 to 290 | **25 right, and 39 failed** with `LIMIT_EXCEEDED`, after 53 kills in 797 s |

Those that failed had stored no reply under 20 leaders in a row. The one whose log was read made about one round trip under each. The sites free their kept vectors at each change of leader, and the
rebuild probably outlasted the leader every time. That was not profiled, and is not mended. Keeping the vectors of an attempt that is resumed would remove the rebuild.
