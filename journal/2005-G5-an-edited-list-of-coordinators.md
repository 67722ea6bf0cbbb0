# G5: an edited list of coordinators was accepted once the log had been cut

Component: ledger. Status: current.

Found by an independent model-run test of backup, restore and upgrade. With one name replaced at two of four machines, two pairs each elected a leader, and each answered 404 for the other's job.

Once the last election has left the log, only Ratis's `raft-meta.conf` lists the members. It has no checksum, so `StoredMembers` took one replaced or added name for a damaged byte, and deleted the file.

The members are now also in `ledger.members` in `mark_dir`, under a SHA-256, and are compared before anything is repaired. Without that record, as at the first start of this release,
Ratis's list is believed unless no settings could have held it. The error then also says what to do if the file is damaged after all. `restore` deletes the record with the marks.

The report proposed the database's head, with the coordinator's own name. That would change a stored format, would vanish whenever a ledger is set aside, and would forbid the documented copy of one coordinator's ledger to another.

Cost: one small file. Test: `StartupCheckTest.aCoordinatorThatIsReplacedOrAddedIsRefusedAfterTheLogWasCut`.
