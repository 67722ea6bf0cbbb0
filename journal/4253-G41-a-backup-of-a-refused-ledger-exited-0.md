# G41: `backup` exited 0 on a ledger that the sites had refused

Component: ledger. Status: current.

**Found by** an independent model-run test of an operator's work.

**How it showed.** Three coordinators started without their disks, and rightly served nothing. `backup` said "Backed up 0 jobs" and exited 0.
A lone one on a snapshot was refused by a site that connected late, and its backup had one job of four. Restoring that newest backup, as the log advises, made three completed jobs unknown.

**Cause.** `Backup` compared the ledger only with the coordinators' marks, which had gone back with it. What the sites said was known only in the memory of the coordinator that heard them.

**Fix.** A refusal by the sites leaves the empty file `refused-by-sites` in `state_dir`, until a leader serves. `backup` exits 6 if its own coordinator has that file, or another answers that it has.
A follower is never told of the refusal, so one such answer is enough. `--as-it-is` still copies.

| Not taken | Against |
|---|---|
| Ask a lone coordinator | It has no port for peers, and a stopped one can be backed up too |
| Read the mark's receipt | It lies in the coordinator's temporary folder, which the command may not share |
| Refuse while any site has yet to be heard | There would be no backups while one lender is down after a restart |

**Cost.** One more answer between coordinators, within protocol 5.

**Not covered.** Until a site has told of the later ledger, nothing shows that this one is old or empty, and its backup exits 0. So does a follower's while the only coordinator that heard the refusal is down.

**Tests.** `OldLedgerTest.aBackupOfALedgerThatTheSitesRefusedIsNotCalledWhole`, with one coordinator and with three. Without the fix that backup is refused too, by luck and for a wrong reason. `aSiteThatWasDownSinceTheSnapshotDoesNotSpeakForTheOthers` has the case in which it was written.
The finder's script passes on real processes in its three forms, and its control still backs up and restores.
