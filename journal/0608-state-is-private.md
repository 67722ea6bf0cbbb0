# S8: a node's state is private to its user

Component: operations. Status: current.

**How it showed.** Under the usual umask, every local user could read a site's rows, a worker's blocks and a coordinator's results.

**Cause.** Files and folders were made with the umask's modes.

**Fix.** At each start a node closes its top folders (`PrivateFolder`): `state_dir`, `mark_dir`, Spark's `scratch_dir`, and a local cluster's `nodes`. That covers whatever Ratis, Spark or an
earlier release wrote in them. The boundary log and its archives hold no data, and keep their group's permissions, for auditors. Workers get their blocks over the network, and a publisher
only names a folder to the site, so neither needs these. Keys and secrets were private already.

**Tests.** `PrivateFolderTest`, `SiteMainTest.closesTheFoldersThatAnEarlierReleaseLeftOpenButLeavesTheLogToItsGroup`, `LogArchiverTest.anArchiveIsForItsOwnerAndItsGroup`,
and `test_other_users_cannot_read_...` in `privacy/test_files.py` and `workers/test_workers.py`.

**Cost.** An auditor who read the log merely as any user must join its group. A node refuses a folder for data that it cannot close to other users, and one such as `/tmp`.
A log's folder that cannot be closed is used as it is, since a refusal would stop a site or its archiving to protect no data.
