# G6: one damaged database made a lone coordinator deny jobs and delete both copies of their results

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers. The first database had lost its last writes, but its write-ahead log still gave it a current head. Three jobs were 404, and their files were gone from both folders
40 s before the first background check began. A flipped bit in the schema did the same to new jobs.

A lone coordinator checked nothing at its start, and one of three nothing above 64 MiB. `FileSweeper` asked one database.

- `DatabaseCheck.beforeServing` runs at every start: the schema against its text, the indexes against the rows, and the rows' hashes against the head's sum. Above 64 MiB it leaves out only the pieces, which are checked when read.
- A lone coordinator deletes a file only if its spare, brought up to date, does not name it either. While there is no spare, nothing is deleted.
- A spare that is ahead of the first database and its log now proves a loss, even without a mark. It used to be overwritten.

The first version refused to start when one row was damaged in both databases. An existing test caught that: such a row gives 503, never 404, so the other jobs are still served.

Cost: each start reads every job's row. That took 3.1 s for 200,000 jobs in the page cache, on four shared cores.

As a check, 5,749 single bits of a small database were flipped in turn: every bit of the file's and the pages' headers, and one of each other byte that is not zero.
The start caught 5,068. After the other 681 every job was found, listed and added as before. `EveryFileTest` harms each file and folder of a coordinator in five ways.

Not covered: a lost write that touches only the values kept for the sites, since the head counts those but does not hash them.

Tests: `OneDamagedCopyTest.itPassesNeitherARestoreNorABackupNorAStart` and `noFileIsDeletedThatTheSpareStillNames`.
