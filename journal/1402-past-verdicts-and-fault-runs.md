# Past verdicts and fault runs

Component: testing. Status: record.

Moved from [the manual](../docs/verification.md), where they were 3,650 of 6,100 words and went stale with each fix. They stand as they did at `46d2fcaa`. Of the bugs that they
call open, L1 and H27 ([1431](1431-jobs-kept-beside-a-replaced-ledger.md), [1432](1432-an-attempt-is-closed-after-its-end-is-stored.md)), R10
([1472](1472-a-whole-result-beside-a-balance.md)), R11 and R12 ([1480](1480-shift-each-cell-and-scale-once.md)) have been mended since, and [1470](1470-which-centralized-run-agrees.md) settles R7.

The checker's first version was written from the promises and the documents alone. [0179](0179-claims-that-had-no-check.md), [0310](0310-the-final-check.md),
[0370](0370-a-second-final-check.md) and [0410](0410-a-third-final-check.md) added the claims that had no check.

Of 78 promises, 38 held, 13 were broken, 24 had been found broken and fixed, and 3 were not checked. A second checker ran five times
([0780](0780-a-check-after-the-first-fixes.md), [1000](1000-a-second-check.md), [1190](1190-a-third-check.md), and twice in [1357](1357-testers-and-two-more-checks.md)).
It saw no wrong answer and no lost job. Scripts and faults that were aimed at the code found both.

## The verdicts

The promises are as they stood at `0783a52b`, whatever a document has said since. "Held" means only that no violation was seen. A promise is broken if an
open bug breaks it, however rarely, and even if no run met that bug. The verdicts are of several commits. "Since fixed" means that this commit has a fix with a test.

Runs are named by their seeds. Those from 9001 are in [1190](1190-a-third-check.md), and "every run" means all of those in its table. Earlier ones are in [1000](1000-a-second-check.md).
At `e97cfa5e` and `7a04a360` the runs are those of [1357](1357-testers-and-two-more-checks.md), which also says which suites passed on the last code.
Named tests and scenarios ran in a whole `.ci/run` at `2165052a`, which passed, and whose code is that of `205cf4db`. A test of an open bug is expected to fail there.
The last column is the commit that the evidence is of.

| Id | Promise | Verdict | Evidence | Commit |
|---|---|---|---|---|
| B1 | A result is right to 1e-9, or fails by name | **broken** | R7, R10, R11 and R12 are open. Over twenty more wrong answers were found and fixed ([1357](1357-testers-and-two-more-checks.md)). No answer in any run under load was wrong | `7a04a360` |
| B2 | One version of each site, and one attempt | held | Every run published under load | `7a04a360` |
| B3 | No row, and no aggregate of under 50 rows, leaves | **broken** | S1 and S5 are open: `known/test_privacy.py`. No log line in any run claimed too few rows | `2165052a` |
| B4 | Results are durable, and every job ends | **broken** | L1 is open, for ledgers that the previous release spoiled: `StateComparisonTest`. Two losses at a lone coordinator are fixed ([1305](1305-a-failed-read-that-cut-the-log.md), [1307](1307-a-start-without-the-state-disk.md)) | `e97cfa5e` |
| B5 | After 120 s a missing site's jobs fail, and others go on | **broken** | H12 and H26 are open. H12's test failed at `704b5594`, and has passed twice since a cure that covers only very light jobs. Waiting jobs no longer keep all places ([1330](1330-jobs-that-wait-for-a-site-lend-their-places.md)) | `e97cfa5e` |
| B6 | Traffic does not grow with rows | held | `test_traffic.py` | `2165052a` |
| B7 | A split by rows and columns is never gathered | held | Joined scripts in every run; `test_partners.py` | `205cf4db` |
| B8 | A site's pause or restart spoils no loop | held | Runs 9001 and 9010; the scenarios `site-paused` and `site-killed` in CI | `205cf4db` |
| B9 | Intermediates are reclaimed, and exhaust no site | held | Runs 9001 and 9015 | `205cf4db` |
| B10 | 200 analysts at once, on 17 sites at 80 ms | held | Run 9001, with 42,000 rows. The fixes made [the burst](1040-what-the-fixes-cost-the-burst.md) nine times slower | `205cf4db` |
| B11 | Operators are placed by cost | not checked | `ExpectedPlansTest` fixes the plans, but nobody checked that they are the cheapest | |
| B12 | The system is in Java | held | The sources. The Python client and the browser's console are only callers | `205cf4db` |
| F1 | A fault costs time, and never an answer | broken, since fixed | A cut during a publication, and a change of leader while a site was added, each left a site out of a job ([1320](1320-a-new-dataset-that-no-leader-knew.md), [1335](1335-a-site-that-had-joined-dropped-out-under-another-leader.md)) | `e97cfa5e` |
| F2 | A node on an old or empty disk catches up first | broken, since fixed | A site that had lost its marks could serve its first data ([1325](1325-a-store-made-without-the-log.md), [1328](1328-folders-that-lost-their-files.md)) | `e97cfa5e` |
| F3 | Nothing that was confirmed as saved is lost | **broken** | L1, as for B4. No run lost a job, a result, a version or a log line | `2165052a` |
| D1 | An accepted job never vanishes | **broken** | L1, as for B4 | `2165052a` |
| D2 | An ended job never changes | held | Every run, at every coordinator | `7a04a360` |
| D3 | One job for each `request_id` | held | Every run | `7a04a360` |
| D4 | A coordinator never answers 500 | held | Every run | `7a04a360` |
| D5 | 401 without a token, and 404 for another's job | held | Every run | `7a04a360` |
| D6 | DELETE cancels a job | held | Every run | `7a04a360` |
| D7 | Errors are named, and leak nothing | broken, since fixed | One failed read ended a job as `INTERNAL` ([1306](1306-a-request-that-could-not-be-read.md)) | `e97cfa5e` |
| D8 | `SITE_UNREACHABLE` only after 120 s | broken, since fixed | H14, for a link between two sites ([1170](1170-an-outage-is-dated-from-the-missing-keep-alive.md)). A site's own outages held in runs 9011 and 9013 | `205cf4db` |
| D9 | Waiting jobs fail by 130 s, across leaders | broken, since fixed | A stalled log and a change of leader made the deadline 28 s late in run 10013 ([1358](1358-heartbeats-from-a-stalled-log.md)) | `7a04a360` |
| D10 | Short jobs do not wait for a site that they do not need | **broken** | H12, H18 and H26, as for B5 | `e97cfa5e` |
| D11 | A waiting job says what for | held | Run 9013 | `205cf4db` |
| D12 | A job's versions were current, and stay pinned | broken, since fixed | A job could use a version that was not the last confirmed ([1329](1329-a-failed-publication-that-took-effect.md)) | `e97cfa5e` |
| D13 | A site's fault costs no attempt | held | Run 9011; the scenarios `site-killed` and `site-disks` in CI | `205cf4db` |
| D14 | Jobs carry on under a new leader | **broken** | H27 is open ([1359](1359-a-version-given-up-before-the-result.md)). It held in every other run that lost a leader | `1737cdb8` |
| D15 | A job may outlive any number of leaders | held | Run 8822, in which eleven coordinators were killed | `430a7e28` |
| D16 | No stamp is used twice, and no older leader is served | held | The logs of every run | `205cf4db` |
| D17 | A coordinator that is cut off accepts nothing | held | Run 9001; the scenario `leader-lost` in CI | `205cf4db` |
| D18 | Any two coordinators of three will do | broken, since fixed | A leader whose certificate had expired kept the lead ([1355](1355-an-expired-leader-kept-the-lead.md)) | `e97cfa5e` |
| D19 | A lone coordinator restarts with its results and jobs | broken, since fixed | One failed read, or a start without the disk, lost its results ([1305](1305-a-failed-read-that-cut-the-log.md), [1307](1307-a-start-without-the-state-disk.md)) | `e97cfa5e` |
| D20 | Nodes rejoin by themselves, and none dies unasked | broken, since fixed | A page that the disk could not read crashed a site ([1150](1150-a-page-that-the-disk-cannot-read.md)). It held in every run. H1 is open, but no script is known that kills a leader | `205cf4db` |
| D21 | A site recovers from a lost `state_dir` | broken, since fixed | Not with some tables that the previous release had imported ([1326](1326-a-rebuild-by-the-earlier-rules.md)) | `e97cfa5e` |
| D22 | A site without its `mark_dir` waits for its operator | broken, since fixed | As for F2 | `e97cfa5e` |
| D23 | Nothing is computed from a damaged block | broken, since fixed | A flipped bit in the list of versions renamed a dataset ([1321](1321-a-damaged-list-of-versions.md)) | `e97cfa5e` |
| D24 | A damaged result is fetched from a peer | held | `LostDiskTest` | `2165052a` |
| D25 | Full disks stop releases, and a coordinator resumes | held | Runs 9005 and 9014 | `205cf4db` |
| D26 | A dead thread ends the node; a taken port is waited for | held | `FatalErrorsTest`, `PortWaitTest` | `2165052a` |
| D27 | A publication is all or nothing | broken, since fixed | One that had failed could take effect later ([1329](1329-a-failed-publication-that-took-effect.md)) | `e97cfa5e` |
| D28 | A site stays within its memory | held | Runs 9001, 9008 and 9015 | `205cf4db` |
| D29 | In the end a site holds nothing of a job | held | Every run | `7a04a360` |
| D30 | Jobs without room wait their turn | held | `AdmissionTest`, for a site's room. At the coordinator H18 is open | `2165052a` |
| D31 | A row's fold never changes | held | The folds' sizes in every run; `test_folds.py` | `205cf4db` |
| D32 | Text, dates and missing cells read as documented | broken, since fixed | Wide decimals, zoned times and some codes were misread ([1323](1323-two-parquet-types.md), [1327](1327-levels-that-were-lost-in-silence.md)) | `e97cfa5e` |
| D33 | Rewrites keep a script's result | **broken** | R10 is open across two sites: `ReorderedArithmeticTest`. `test_rewrites.py` passes, and loops are no longer predicted | `205cf4db` |
| D34 | What rounding decides is refused | **broken** | R7, R11 and R12, as for B1 | `7a04a360` |
| D35 | Scripts mean what they do in SystemDS | held | `test_systemds.py`, `SystemDsScriptsTest` | `2165052a` |
| D36 | `explain` reads no row, and finds what a submission would | not checked | `test_api.py` shows the first half. Nothing compares the two on many scripts | |
| D37 | Limits are listed, and give errors and no crashes | broken, since fixed | In run 9008 a repeated request never got its refusal ([1201](1201-a-refusal-that-no-repeat-was-given.md)). At `714dd889` it did, in run 9018. H1 is open, and [some limits](../docs/verification.md#what-it-does-not-show) were not tried | `205cf4db` |
| D38 | Ended jobs are kept for 30 days, or up to the totals | broken, since fixed | A full share displaced its analyst's jobs after 7 days. The last column's commit has [the fix](1303-no-job-displaces-another.md). False clocks lost nothing in run 9006 | `dfe97be1` |
| D39 | Nothing of row length leaves, and no row is addressed | **broken** | S1, as for B3 | `2165052a` |
| D40 | A cell, and each side of a filter, has no rows or 50 | **broken** | S5, as for B3. Small cohorts were refused in every run | `2165052a` |
| D41 | No two rows dominate a cell; 50 share an extreme | held | The hostile scripts of `privacy/test_scripts.py`; `GateAgreementTest` | `2165052a` |
| D42 | Versions differ in no rows or 50 | held | `test_versions.py`, `PublishingTest` | `2165052a` |
| D43 | A policy binds at once, and cannot lower the 50 | held | `PolicyFileTest`; run 8803 at `166b8b0a` | `2165052a` |
| D44 | Approvals admit their scripts, and no others | **broken** | S5, as for B3. Admission itself held in run 9017. Without `--trust-members`, 17 of 32 scripts could not be approved in run 9009 | `2165052a` |
| D45 | A site tells only its catalog, state, codes and cleared cells | held | The tap inside TLS, without faults: `test_markers.py`, `test_log.py` | `2165052a` |
| D46 | Every message is logged twice before it is sent | held | Both copies in every run, and files that vanish in 9003; `test_log.py` | `205cf4db` |
| D47 | `audit` passes only a whole log, and anchors show a rollback | broken, since fixed | A site lost its anchor while it was not listed ([1322](1322-the-anchor-of-an-unlisted-site.md)) | `e97cfa5e` |
| D48 | Archiving loses no segment | held | `LogArchiverTest`, `test_log_archive.py` | `2165052a` |
| D49 | Mutual TLS; sites only dial out; nobody speaks as another | broken, since fixed | A site could be certified for a coordinator's host ([1154](1154-a-site-certified-for-a-host.md)). `GrpcLinkTest` and the claim `dials-out` held | `205cf4db` |
| D50 | Revoking a token, or removing a site, takes effect | held | `test_deployment.py`, `test_membership.py` | `2165052a` |
| D51 | Masked exchange needs both opt-ins, and reuses no mask | held | `test_partners.py`, `ExchangeTest` | `2165052a` |
| D52 | A masked build survives any party's loss | broken, since fixed | H14 and H15 ([1170](1170-an-outage-is-dated-from-the-missing-keep-alive.md), [1171](1171-a-stuck-site-that-scans-for-others.md)). `joined/test_faults.py` held, and so did run 9012 after the fixes | `205cf4db` |
| D53 | Different keys give `KEY_MISMATCH` | broken, since fixed | A Parquet file could lose its keys, and be paired by position ([1130](1130-parquet-names-and-dates.md)). `test_refusals.py` held | `205cf4db` |
| D54 | Workers change no answer, may be lost, and admit no stranger | held | `test_workers.py` | `2165052a` |
| D55 | Enrolment, renewal, new sites and upgrades work as written | broken, since fixed | A site that had joined could drop out again ([1335](1335-a-site-that-had-joined-dropped-out-under-another-leader.md)) | `e97cfa5e` |
| D56 | `/health` and `doctor` tell the truth | broken, since fixed | They passed a site that admitted nobody, or could not start ([1337](1337-health-and-doctor-missed-a-closed-policy-and-a-stopped-site.md)) | `e97cfa5e` |
| D57 | The command and the client ride out a lost leader | held | `ApiClientTest`, `test_client.py`, `test_patience.py` | `2165052a` |
| D58 | The estimators agree with scikit-learn and statsmodels | broken, since fixed | Some rows were scored wrongly at home, and some fits missed their optimum ([1324](1324-three-faults-of-the-estimators.md), [1327](1327-levels-that-were-lost-in-silence.md), [1345](1345-bfgs-stops-short-along-a-dependence.md), [1346](1346-scores-beyond-a-links-clamp.md)) | `e97cfa5e` |
| D59 | Bins are exact, and quantiles, AUC and KS within bounds | broken, since fixed | Some filters were misread ([1132](1132-names-and-dates-in-expressions.md)). `test_summaries.py` held | `205cf4db` |
| D60 | A saved model holds no token, and scores offline | held | `test_estimators.py` | `2165052a` |
| D61 | The console shows one's own jobs, as text, and follows the leader | held | `test_console.py` | `2165052a` |
| D62 | The demo, the tests and the tutorial work on a fresh machine | not checked | All passed in CI, on a machine that was not fresh. A slower one failed a test, which has been mended ([1200](1200-a-test-that-wanted-a-round-trip-a-second.md)) | |
| D63 | `cluster up` brings a stopped cluster back | held | The end of every run | `205cf4db` |

## What it printed

This section is of `6f30a8a8`, which precedes the verdicts above and their fixes. That release still predicted loops, and the scenario `predicted`, now `mid-loop`, and `--step-burst` went with them.
Since then CI has run 13 of the scenarios at size `small`, but the whole pass has not been repeated.

Of 27 runs 26 passed. None of their 17,253 answers was wrong, and the worst was off by 2.3e-11. Reading the code found 89 bugs all the same, so these faults were too kind.

These are all the runs of that commit, each made once with `--seed 4103`. Each cluster had a
virtual machine to itself, with 8 cores of an AMD EPYC and 32 GB. NumPy's answers to the burst were worked out beforehand, by the checker's own code. Of the jobs
without an answer, 90 in `replaced` had lost their version.

    python3 -m verification.faults SCENARIO
    python3 -m verification.faults SCENARIO --workers 3 --allow-masked-joins    # "with both"

| Scenario | Faults | Verdict | Jobs | Answers, and the worst error | Predicted | Seconds |
|---|---|---|---|---|---|---|
| `outages` | a partner and then a lender cut off for 150 s, and the leader killed at 60 s | passed | 1,559 | 929, 2.3e-11 | 134 | 668 |
| `absences` | a partner dead for 150 s, and then a lender paused for as long | passed | 1,493 | 874, 1.4e-11 | 134 | 551 |
| `near-miss` | a lender cut off for 110 s, while it publishes | passed | 515 | 465, 1.4e-11 | 82 | 326 |
| `site-paused` | the largest lender, for 30 s | passed | 426 | 391, 1.4e-11 | 82 | 319 |
| `site-killed` | the same, at iteration 180, with carried vectors | passed | 521 | 469, 1.5e-11 | 99 | 250 |
| `long-chain` | a lender killed under a recipe that is past several checkpoints | passed | 649 | 574, 1.3e-11 | 109 | 286 |
| `late-replies` | a lender sleeps through two others' restarts, and then answers every try | passed | 613 | 553, 1.6e-11 | 84 | 377 |
| `site-disks` | a lender publishes, dies and returns on an old, an empty and a corrupt disk | passed | 646 | 575, 1.1e-11 | 91 | 391 |
| `log-archive` | the same at a partner, while it archives its log | passed | 1,095 | 947, 1.7e-11 | 166 | 444 |
| `replaced` | a lender, and then the leader, return with neither disk nor mark | passed | 407 | 286, 6.3e-12 | 9 | 221 |
| `site-rot` | cells flip under two running lenders | passed | 466 | 425, 1.3e-11 | 84 | 305 |
| `rot-then-death` | the same at three, each killed once it has had time to read them | passed | 525 | 476, 8.9e-12 | 85 | 323 |
| `leader-lost` | the leader killed, cut off and paused | passed | 594 | 530, 1.3e-11 | 84 | 358 |
| `resumed` | leaders killed late in jobs whose versions have been replaced, once with a lender | passed | 886 | 770, 1.7e-11 | 132 | 409 |
| `coordinator-disks` | all killed at once; one back on an empty and on an old disk, as another dies | passed | 617 | 550, 1.7e-11 | 83 | 386 |
| `coordinator-restored` | one back on an old disk and an old mark, as another dies; then a corrupt disk | passed | 461 | 420, 1.1e-11 | 83 | 308 |
| `blackout` | the only coordinator killed and paused; then all 18 nodes killed at once | passed | 590 | 528, 1.9e-11 | 82 | 409 |
| `memory` | 200 carried vectors, some jobs cancelled, the leader killed | passed | 386 | 319, 5.1e-12 | 4 | 288 |
| `crowd` | none, but every kind of work that takes memory at once | passed | 1,506 | 1,340, 8.9e-12 | 86 | 660 |
| `joins` | masked joins on: a lender, the partner and the leader fail during builds | passed | 719 | 645, 1.5e-11 | 103 | 389 |
| `workers-lost` | three Spark workers: one corrupted, one paused, one emptied; the master and the gateway die | passed | 803 | 701, 1.2e-11 | 114 | 370 |
| `site-killed`, with both | the gateway, at iteration 180 | passed | 625 | 564, 1.5e-11 | 104 | 283 |
| `leader-lost`, with both | as above | passed | 680 | 614, 1.5e-11 | 83 | 468 |
| `predicted`, with both | each kind, between two passes of a predicted loop | passed | 1,398 | 1,223, 1.3e-11 | 149 | 699 |
| `random`, with both | `--faults 30` | passed | 1,121 | 998, 1.5e-11 | 99 | 629 |
| `leader-lost --step-burst` | as above | passed | 592 | 530, 8.6e-12 | 10 | 445 |
| `outages --size stand-in-slowly` | as above, on 2.1 million rows | **failed** | 1,062 | 557, 5.2e-12 | 4 | 819 |

In `outages` and `absences` the waiting jobs failed 125.4 to 126.1 s after their site had gone.

Ten machines also ran the load through [power losses, one-way partitions and full disks](1403-runs-on-separate-machines.md#faults). No claim was violated.

### The run that failed

The run on 2.1 million rows had seed 4102, on which an earlier commit had failed in the same way. To fit the disk, the cluster's copies of some source files were replaced by links. It printed:

    without partner-1, 53 waiting jobs failed between 125.6 and 125.8 s; it was back 3.6 s after the cut had healed
    meanwhile 28 other jobs came and completed, in a median of 0.9 s
    without lender-14, 267 waiting jobs failed between 125.7 and 126.2 s; it was back 1.7 s after the cut had healed
    meanwhile 28 other jobs came and completed, in a median of 4.2 s
    VIOLATED others-proceed (3)

Three loops of 12 iterations at the lenders came 35 to 51 s into the partner's outage, and were still open at 120 s. They took 82 to 94 s, and their answers were right.
They did not wait for the partner: before it was cut off, such jobs took 63 to 210 s. The burst had the eight cores full, and the leader was killed while they ran. With another seed, and without the three
loops, this run passed at `acf157b`. [`journal/0410`](0410-a-third-final-check.md) has the causes, and two cures that were not enough.
After [a further cure](0582-short-jobs-on-overloaded-cores.md), the same run passed at `623340d6`, and failed again at `704b5594`.
With [passes of their own for very light jobs](1261-a-review-of-the-tiny-passes.md), it passed at `b22f31ae` and at `45f1997f`.

The burst's descents were still running when the lender was cut off, and failed as they should. So this run checked only four predicted answers.

### The fuzzers

| Command | What it printed at `6f30a8a8` |
|---|---|
| `bin/fuzz 420` | nothing in any of the five targets, on 2.5 million inputs. It began with no corpus from earlier runs |
| `python3 -m verification.differential scripts --count 4000 --first 7500000` | 3,218 returned, and none was wrong. 32 of 3,151 stable ones were refused |
| `python3 -m verification.differential loops --count 500 --first 7500000` | 384 returned, 114 were predicted, and none was wrong. 1 of 379 stable ones was refused |
| `python3 -m verification.differential loops --count 400 --first 7510000 --force loops=predict` | 293 returned, 107 were predicted, and none was wrong. 3 of 287 stable ones were refused |
| the same with `--count 2500 --first 620000` | 1,886 returned, 642 were predicted, and none was wrong. 17 of 1,876 stable ones were refused |

## The patches that break a safeguard

At `6f30a8a8` all 15 were caught, at size `small`, with so many violations each: `accuracy` 1, `archive` 175, `deadline` 150, `durability` 60, `folds` 3, `gate` 56, `leases` 1, `pinning` 9, `probation` 104, `resume-replay` 6, `resume-stamps` 10,093, `resume-version` 8, `rot` 5, `stamps` 22, `witness` 10.
The simulator also caught `resume-stamps` in 8 seeds of 24, and `resume-version` in 6.

`git show acf157b:docs/verification.md` has the runs of most scenarios on 2.1 million rows, which are of `5575030`.
