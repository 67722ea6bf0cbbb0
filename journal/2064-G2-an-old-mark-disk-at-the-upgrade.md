# G2: at its first start after the upgrade, a site with an old or lost mark disk deleted a confirmed append

Component: store. Status: current.

**Found by** an independent model-run test of the upgrade. With an old `mark_dir` a job counted 4,000 rows for 4,300, and the last copy of the appended segment was deleted. With a lost one the site refused to serve, but only after deleting it.

**Cause.** A state disk of format 5 has no list of versions, and the log no witness. The ledger had the right version under the number 0, and a migrated store, at number 1, took itself to follow any such version.
Tables that no list named were deleted before any leader was heard.

**Fix.** The migration keeps the names of the versions that it found, and an unnumbered version must be one that the site has had. If the state disk has no list, its unnamed tables stay until the ledger has confirmed the site's version (`SparedFiles`).

**Cost.** A site that has dropped the ledger's version before the upgrade, by publishing while no coordinator could hear it, now counts as behind until its operator creates the file that it names.

**Rejected.** Putting the lost version together from the spared tables. Its name would prove the rows, but format 5 kept the formats only on the mark disk, so the next month could be misread in silence.

**Test.** `StoreMigrationTest.aMarkDiskThatIsOldOrLostAtTheFirstStartCostsNoTable`.
