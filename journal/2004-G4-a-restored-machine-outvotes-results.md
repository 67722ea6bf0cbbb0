# G4: a restored machine outvoted completed jobs, and the sound coordinator stayed stuck

Component: ledger. Status: current.

Found by an independent model-run test of backup and restore. The first half was known as L15 ([1861](1861-what-cannot-be-told-apart.md)).

One coordinator is down. A second is snapshotted, and three jobs complete. All stop, the snapshot is put back, and the two that lack the jobs start first.
They elected a leader, and the jobs were 404. The third, once back, applied nothing, logged nothing and called itself a follower.

## Causes

`RecoveryGuard.hear` took one peer's silence about a later mark for proof that there was none. That peer may have been away or emptied, or have lost the file in which it notes the mark (N11).
And Ratis gives up no entry that it has committed, so the third turned down every append.

## The fix

A peer's report can now only refute a mark. A coordinator waits for both peers, answers no client until its log is as long as the furthest of theirs, and meanwhile votes only for such a log.
It must be allowed that vote: after a loss of power all three are in this state, and only one has the longest log.

The first version also counted a peer's mark as a log to wait for. An independent model-run test of the fix showed that a loss of power that also cost the leader its ledger then stopped all three for good:
its mark named an entry that it had never sent. A report now says what is stored as well, only that is waited for, and the peers are asked again until the wait is over. So consent also counts if a peer reports an entry and then dies.

Waiting at every start would turn a crashed process into an outage whenever another coordinator is down. So each write of the mark also leaves a receipt in the temporary folder: a hash of the revision,
the boot id and the first process's start time. Disks that are put back no longer match it, and a machine that is put back has another boot id. With a matching receipt one peer is enough, as before.

An operator ends the wait with the file `go-on-without-NAME`. It counts only if it is made while the coordinator runs, since a snapshot could bring an earlier one back.
The two then skip a million Raft terms. Otherwise, after a mistaken consent, the third could return with a later term and condemn both.

A follower whose last applied entry cannot lie in one log with an entry of its leader sets its ledger aside, says so, and catches up.

## A lone coordinator, or all three

With no peer left that knows better, the later jobs were still 404. The sites' fences were the obvious witness, but a fence moves only with the leader's term, and a snapshot of a running machine has the last term too.
An index in Raft's log would not do either: each restart adds an entry, so a refused ledger would grow past its witness. So the database counts the writes of each term, the leader sends that count with each beat and each
`Open`, and a site repeats the last one to a coordinator that greets it (`LedgerWitness`, `SiteWitnesses`). Any job that reached a site is thus witnessed. Nothing waits for the site's write.

The comparison must come before the first term, and before the receipt is renewed, or one more restart would pass.

An independent model-run test of this found four faults, all mended. A site that was just upgraded did not count as a witness, so a lone coordinator that rebooted in mid-upgrade waited for all. Followers kept a used `accept-loss`, which passed a later rollback. They also kept what the sites had said at their start, and after a restore
refused a sound ledger if an earlier leader's clock had been ahead. A follower now drops both once it sees a leader serve. And a ledger that was just upgraded or restored was not judged at all, so a snapshot of that moment
always passed. A restore now notes its time, and gives up only the terms before it (`LastBeginning`). Telling histories apart by the mark of the loss was rejected: a second restore of one backup has the same mark.

Cost: after its machine restarts, a lone coordinator accepts no job until a site has connected, and waits 6 s more if another is down. About 12 bytes in each beat and `Open`, and one more field in the database's head.
[3400](3400-G4-a-witness-that-is-down.md) has the case in which every site that saw the later ledger is down. Tests: `OldLedgerTest`, `LedgerWitnessTest`.

## What it costs

- **After a loss of power in which one machine dies, the other two no longer go on by themselves.** They need the third, an empty replacement of it, or the file. The same holds at the first start of this release, which has no receipt yet.
- One write of 32 bytes, not synced, beside each synced write of the mark.

## Not taken

| Design | Against |
|---|---|
| Sites witness each entry that one coordinator lacks, before it is acknowledged | With one coordinator and most sites down nothing could be written, not even that a job has failed after 120 s. Each change of the sites changes the quorum |
| Sites witness the position with each heartbeat | Jobs of the last second stay unprotected, and the case needs little more |
| Wait only if the peer that answers is behind the mark | It is not, if the snapshot was taken as that peer went down |
| The mark file's change time as the receipt | A volume's snapshot brings that back too |

A snapshot of a running machine's memory still cannot be told from a pause. And if one machine is restored while the only other that held a job loses its ledger, no copy of that job is left, and the three go on without it.

Tests: `RestoredMachineTest`, `RecoveryGuardTest`, and `SeededElectionsTest.norWithRebootsAndRestoresThatNoPeerHasSeen`.
