# G3: `backup` exited 0 without acknowledged results

Component: ledger. Status: current.

Found by an independent model-run test of backup and restore, in two forms.

**A peer that had forgotten counted as a witness.** Three jobs completed on two coordinators. One was switched off and the other replaced by an empty machine.
A backup of the third exited 0 with one job of four. `Backup` took a majority of reports for proof, and a report could not say "I do not know".
It also believed its own coordinator's mark file, which may have been restored.

Now it asks all three, its own included, what they have promised. `RecoveryGuard.promised` has no answer until the guard has heard enough peers
([G4](2004-G4-a-restored-machine-outvotes-results.md)), and only answers count. The cost: a stopped coordinator is no witness for itself, so a backup of one needs both others up.

**Jobs that expired during a backup were kept without their results.** The sweeper deleted the files, and `Backup` excused a missing file if the job had gone too.
That excuse is removed. A backup holds a shared lock on `backup.lock`, and meanwhile the sweeper moves files to `expired/`, where the backup finds them. Its next round without a backup deletes them.

| Also considered | Against |
|---|---|
| Hard links to every file | A killed backup leaves links that keep the disk full. A lock dies with its process |
| Copying the database again until no file is missing | The backup would lack jobs that it was promised to hold |

Tests: `RestoredMachineTest.aMachineThatHasForgottenIsNoWitnessForABackup`, `BackupTest.resultsThatExpireDuringABackupAreInIt`.
