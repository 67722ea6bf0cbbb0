# G9: a flipped bit in a backup passed `restore`, and later condemned all three ledgers

Component: ledger. Status: current.

Found by an independent model-run test of backup, restore and upgrade. The bit was in an analyst's name, in the key of the table `shares`. That analyst's next job added a second row, and from then on no copy added up.

A row's hash covers its JSON, and that table has no separate index for SQLite to compare. `DatabaseCheck` now compares each key with its JSON, in `shares`, `head` and `site_values`.
It compares the type too, since one bit turns text into a blob with the same bytes. Backups, restores, snapshots, spares, starts and the background check all go through it.

Cost: one parse of each of those few rows. Test: `OneDamagedCopyTest.itPassesNeitherARestoreNorABackupNorAStart`.
