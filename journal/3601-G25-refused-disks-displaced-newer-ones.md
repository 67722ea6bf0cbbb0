# G25: old disks that the sites had refused displaced the newer ones

Component: ledger. Status: current.

**Found by** a model-written test, while looking for the mistake of [G21](3600-G21-late-consent-silence-and-the-clock.md) elsewhere. Three coordinators ran on old disks, and the sites refused them.
The newer disks were put back one at a time. Each gave way to the old ledger, which went on refusing, and the jobs were only in `damaged-1`.

**Cause.** A refused ledger still holds elections, and so gains terms. A follower gave way to any leader in a later term.

**Fix.** A follower whose log contradicts the leader's gives way only on evidence: a site has followed a leader that it does not know, or terms were skipped, which only an operator's word does.
Otherwise it keeps its ledger, stays out, and logs why. Once the last old disk is gone, the three go on.

**Not taken.** Holding back the election, as for an empty log. Before an election a coordinator has not applied all of its log, so it cannot compare itself with the sites.

**Cost.** A coordinator that should give way, to a leader that no operator has ordered, waits until a site connects to it that has followed that leader.

**What stays, by reading.** If the old disks' marks gain more revisions than the newer ones had, a newer mark is taken for old. That coordinator keeps its ledger, but waits for entries that nobody has.
The log therefore still says to stop all coordinators first.

**What an independent model-run attempt found.** With newer disks at two coordinators and the refused one at the third, nobody serves. The old disk's later term makes the two vote only for it, and they then resist it.
Emptying the third ends that, and the log and the manual now say so. Once, after such a run, all three newer disks waited too, as above. The fix is kept, since the earlier bug set jobs aside in silence.
Letting a refused leader give way to two peers that resist it was not tried. `twoNewerDisksServeBesideAnOldOneThatWasRefused` is marked as expected to fail.

**Why it stays open.** A second reading looked for a small change that plainly cannot let an old ledger win, and found none.

| Change | Why not |
|---|---|
| Two that resist a peer leave its log out of `possiblyPromised` | They wait for that log because their own disks may be the old ones, and it may hold the only copy of a job. Two old disks beside a current one would then elect each other |
| Leave out only a peer that says that the sites refused it | A refusal proves only that this ledger is not the latest, and not that the other two are later. A peer's report does not carry it either |
| A refused leader gives way to two that resist it | The same: all three may be old, and the two older. It would set aside the best copy that is left |
| Keep a mark although a peer has seen a later revision | That revision is how a restored machine is recognised. Revisions of the refused run and of the real one cannot be told apart |

A sound fix compares each log with the sites' reports before an election, or names the history in each mark and report. Both change the protocol between coordinators. The outage loses nothing, and the log names its remedy.

**Test.** `OldLedgerTest.newerDisksThatComeBackOneAtATimeKeepTheirLedger`.
The same steps kept every job on real processes, once.
