# A second reading of loosened and replaced tests

Component: testing. Status: record.

A model that wrote none of these changes read them at `de0aa791`. The verdicts are from reading, unless they give a measurement or a planted bug.

## Old bugs whose first cases no longer run

Each bug was planted again, once. Two had no test that could fail.

| Bug | Planted | What fails |
|---|---|---|
| L1 | `SnapshotReceiver` does not truncate the log | **Its test passed.** The cut cable holds back the successor's first appends, and once healed they evidently removed the stale entries before any snapshot came. `CatchUpTest.entriesThatNeverCommittedDoNotSurviveUnderASnapshot` now heals the cable while the deposed leader is down, and fails |
| L5 | `LogSegment` allows a gap | two tests in `StartupCheckTest` |
| L6 | a partial salvage needs no consent | `LoneCoordinatorTest.anEntryThatIsDamagedInBothCopiesStopsTheStartAndThenCostsOnlyItsOwnJobARun` |
| L11 | `FollowerNeeds` notes nothing | `CatchUpTest.theLeaderKeepsWhatAFollowerNeedsUntilItHasCaughtUp`. The litter of broken transfers was not planted |
| L14 | `Replica` never calls `LogFolderSync` | **Its test passed,** since it tried the class alone. A new one in `LogFolderSyncTest` watches a running ledger's syncs, and fails |
| N2 | a site that is listed again stays removed, since the code that dated files is gone | three tests in `MembershipTest`. One has N2's own sequence. It had been deleted with G12, and is back |

## Tests that were loosened before `5d4a73b1`

| | What | Verdict |
|---|---|---|
| 1 | H12's test is not run | **Still weaker** at that commit. [2806](2806-H12-short-jobs-in-an-outage.md) came later, and was not read |
| 2 | R7: any of 200 orders may agree | Weaker than one reference, but each order is a centralized run, which is all that is promised. What remains of R7 is a known issue |
| 3 | `textbook` accepts either of two references | **Still weaker.** The judge is unchanged. K13 has a marked test for the gap |
| 4 | H1's few retries | **Still weaker** at that commit. The later work in [2750](2750-H1-a-job-that-crashes-its-leaders.md) was not read |
| 5 | `SharedScanTest`'s counting clock | As strict for the two faults that the old form told from its false alarms. `SharingPolicyTest` asserts separate lanes, and their shares to 0.003, which are the other two. **Nothing tests the uncapped charge for a pause** |
| 6 | `StoppingTest` | Restored: it waits for its callers |
| 7 | `MigrationTest` ignores `UncheckedIOException` | As strict. The database is closed while a snapshot replaces it. The API turns that exception into 307, or 503 with `Retry-After`, and never 404. The test still needs four seconds without the job, and then its result on all three |
| 8 | The ledger's rewrite | `SalvageTest` is back. The 30 MB are 10 MB kept twice, with the same slack. **No test imports a job over a slow link** |
| 9 | `JobMemoryTest` | Its timeout only ends a hang. **One test of memory held for a missing site, the small case, is not back** |
| 10 | `DamagedBlockTest` | Not read again. A right sum is as strict a demand as a refusal |
| 11 | The AUC's width from 0.06 to 0.08, the KS's from 0.10 to 0.11 | **KS restored, AUC tightened to 0.066.** They measure 0.0604 and 0.0903, against 0.057 and 0.087 in [1775](1775-an-auc-without-bins.md). The blurring of `1cbee607`, committed four minutes after the widening, adds 0.0024, and noise of up to as much again. So 0.06 would fail by chance. `N/A` is a mark for a missing cell, so `None` rightly took its place as a level |
| 12 | `SkeletonTest` | **Both tolerances restored,** beside the wider ones. They now take 13 and 25 directions, not 12 and 23, since a tolerance also bounds the sum of the misses' changes. So the widening hid a cost and no error. `ColumnBoundsTest` had its second reading in [1845](1845-a-second-reading-of-the-service.md) |
| 13 | `sum(huge + round(z))` | **Still weaker:** a needless refusal passes |
| | The fit along a dependence | `test_a_hidden_dependence_is_not_settled_by_where_the_descent_began` demands a refusal by name, so no wrong fit passes |
| | `StateComparisonTest`'s short log | No test there has one any more |
| | A removed site stays so under any leader | **No longer holds:** a leader that lists it admits it again, and `MembershipTest` asserts that |
| 14 | `vanished-logs` was rerun | **Still unexplained** |
| 15 | Longer waits | They bound hangs, and no promised time. **The second of slack in the outage check, and the live statistics' dropped bound, were not looked into** |
| 16 | Limits written into the manual | No tests. Not checked one by one |
| 17 | The tape's lighter workload | **Still weaker.** S2 is a known issue |

## Changes since `5d4a73b1`

| What | Verdict |
|---|---|
| `verification/faults` | As strict. No check, limit or old scenario changed, and the stalled disk has the same calls. A site's backup now has its marks too, which only the new `put-back` uses. Every planted fault's patch still applies |
| The fuzzer | As strict. The judge is unchanged, and old seeds keep their books. The folds of `portfolios` are not the sites', so it can compare only what does not depend on them |
| `MembershipTest` | A removal needs more than before. Two tests of format 3's listings went with the code that read them. `aLeaderThatCannotCommitConfirmsNoDataset` had become weaker: it passed if the publisher's thread had merely not yet run. It now also checks that no confirmation is sent |
| T8: `WideAppendTest` | Stricter on memory, 120 MB for 3 GB, and it checks that the append succeeded. It has 140 rows for 2,200, and no jobs beside it |
| T13: `JobLimitsTest` | **Weaker.** It shows that 20 jobs fail without being started. Nothing times 9,000, or fills more than one entry of a thousand |
| `bonus` in `test_guards_refuse.py` | As strict. The gaps and tolerances are the same. It had been a near copy of `income`, which the new rule compares |

## Races

| Test | What a slow machine could do | Now |
|---|---|---|
| `test_erasure.py` | The files had 5 s to go | It waits for them, and first shows that it can find the text |
| `JobLimitsTest` | It counted a start that it had not awaited | It awaits it |
| `LeadReviewTest` | The API serves just before the ledger calls itself the leader | It awaits that too |
| `test_hand_over.py` | No leader at all passed for another leader | It needs one |

None of these was seen to fail. K53's test passes whether the flush or the submission notices first, and `LoneCoordinatorTest` takes the second path directly.

**K54 remains.** The tests on three coordinators assume that the leader stays, so a pause of over 3.5 s fails them. Only cores of their own protect them.
