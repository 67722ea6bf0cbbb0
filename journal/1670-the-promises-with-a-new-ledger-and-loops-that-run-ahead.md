# The promises, with a new ledger and loops that run ahead

Component: testing. Status: record.

**Problem.** Since the promises were last checked under faults, the ledger moved to SQLite, descents began to run ahead, the scan got a new scheduler, and jobs learned to name their sites.

## The runs

The independent check records every request, reply, fault and boundary log, and then judges the record against NumPy. It ran unchanged on `b4dcba69` with its defaults:
3 coordinators, 3 lenders, a partner, 80 ms, 40 analysts and 90 s of faults. Each run ends by killing all nodes and reading every job again.
Two ran at a time on seven cores of a machine whose load was mostly 150 to 200. No run was repeated.

| Plan | Seed | Jobs | Faults | Publications tried | Answers compared | Worst error | Verdict |
|---|---|---|---|---|---|---|---|
| `chaos` | 82001 | 257 | 8 | 4 | 179 | 8.7e-12 | no violation |
| `leaders` | 82002 | 266 | 11 | 5 | 178 | 1.2e-11 | no violation |
| `sites` | 82003 | 263 | 8 | 5 | 178 | 2.6e-11 | no violation |
| `quorum` | 82004 | 280 | 2 | 4 | 193 | 2.0e-11 | no violation |

`outage`, `flap` and `crowd` were not run, for lack of time. So nothing here checks the 120 s rule (B5, D9 to D11).
One coordinator came back with an old disk, in `chaos`, and none with an empty one.

These completed jobs had `predicted_iterations` above 0. A fault or a confirmed publication counts if it fell between the job's acceptance and its end.
That does not show that one fell in a last pass, which D64 asks for.

| Plan | Ran ahead | Met a site's fault | Met a coordinator's | Met a publication | Resumed by a new leader | Round trips |
|---|---|---|---|---|---|---|
| `chaos` | 13 | 13 | 13 | 0 | 9 | 10 to 12 |
| `leaders` | 13 | 0 | 12 | 12 | 12 | 8 to 18 |
| `sites` | 23 | 8 | 0 | 9 | 0 | 7 to 11 |
| `quorum` | 10 | 0 | 10 | 10 | 9 | 7 to 10 |

## What the new pages promise

The check has no workload for a row marked "no". Those promises rest on the project's own tests.

| Page | Promise | Earlier promise | In these runs |
|---|---|---|---|
| ledger | A result that an analyst was told of is on a majority of disks, and its files before its entry | B4, sharper | small results only |
| ledger | A follower with a lost disk, or long away, is sent the database and its files while jobs go on | F2, sharper | one old disk caught up; how was not checked |
| ledger | Retention is three settings, and the leader's apply. Fewer days delete within about a minute; lowering the other two deletes nothing, and refuses analysts over their share | changes D38 | no |
| ledger | Only unfinished jobs are on the heap. Log entries and files that nothing needs are deleted | new | no |
| ledger | A backup has all that was accepted or stored before it began, is checked, and is named only when whole. It holds no keys or tokens, and exits 0, 1 or 6 | D68, now due | no |
| ledger | A restore checks first, keeps the old ledger, can be repeated, and runs unfinished jobs again | new | no |
| ledger | Each row and piece is checked when read, and in the background. "No such job" needs two indexes | widens D24 | no |
| loops | The script gets only replies that sites computed, at one version and attempt | D33, D64 | by its answers |
| loops | `estimated_error` bounds the distance from exact arithmetic, under the page's two assumptions | D64, now due | only against 1e-9 |
| loops | What the proof does not cover is stepped, and a try never fails a job | new | yes |
| loops | 300 iterations take about ten round trips, and the job reports `predicted_iterations` | new | counted |
| loops | `explain` prices both ways or says why not. A try that is given up is logged | new | no |
| loops | The sites release the slopes' excess only as a coarse schedule | widens D45 | no |
| library | A site that admits the library takes only its procedures, with the values of the table of types, on later data too | D65, now due | no |
| library | Each combination of segments has no rows or 50, and enough for each fold | new | no |
| library | A changed library is refused until its version is admitted, and `doctor` says so | new | no |
| library | A model comes from the same analyst's job, with the same columns, that had this site's rows | new | no |
| library | An owner's own procedure admits exactly its text. `logistic_descent` refuses too long a step | new | no |
| library | It does **not** promise that lawful answers hide each borrower's values | limits B3 | no |
| api | A job has just its named sites' rows and reports them. None is dropped for being down or refusing | D66, now due | only the default, all |
| api | Other sites hear nothing of it, and may be down | widens D10 | no |
| api | An unknown site is `SCRIPT_ERROR`. A partner must be named, and a join without a lender is `KEY_MISMATCH`. A policy may demand a number of lenders | widens D53 | no |
| api | The same `request_id` with other arguments or sites gets 409 | widens D3 | no |

## The scan's test of fairness

`SharedScanTest.neitherALightConsumerNorAnotherAnalystWaitsBehindAGreedyOne` now has a counting clock. Its workload and assertion are the same.
Both forms ran 30 times against planted faults, on the busy machine. The table counts failures.

| Scheduler | Real clock | Counting clock |
|---|---|---|
| As it is | 20 | 0 |
| Admission ignores the analyst | 30 | 30 |
| The heaviest lane always goes first | 30 | 30 |
| One queue for light and heavy | 9 | 0 |
| All levels have equal shares | 26 | 0 |

It is as strict: it catches the two faults that the old form caught every time. For the other two, the old form's failures cannot be told from its false alarms.

Those alarms did show something true. Each time the light consumer came late. `SharingPolicy` charges a lane all the time that a block took, with no cap,
so a pause of the thread counts against that lane's next jobs as well. The new form cannot see this. It costs time, and no answer.

## The other three plans

At `9b46e311`, once each, none violated a promise.

| Plan | Seed | Answers compared | Worst error | Ran ahead |
|---|---|---|---|---|
| `outage` | 82011 | 666 | 3.3e-11 | 156 |
| `flap` | 82012 | 334 | 1.8e-11 | 24 |
| `crowd` | 82013 | 453 | 2.4e-11 | 93 |
