# G2: a site with an old mark disk forgot confirmed publications, and deleted their last copy

Component: store. Status: current.

**Found by** an independent model-run test of a site's disks.

**How it showed.** A site's `mark_dir` was put back from before a confirmed append. The site was healthy, a job counted 4,000 rows for 5,000, and the appended table was deleted from `state_dir`.
After a whole machine was restored, the site's older announcement replaced the ledger's, and jobs left that lender out.

**Cause.** `publications.json` was the one authority on the current version, and a start deleted whatever it did not name. Versions are named by content, so nothing could tell which of two was the later.

**Fix.** Publications are numbered (`VersionRecord`).

- The record is in three files with checksums, one of them on the state disk, and the sound one with the highest number counts (`VersionFiles`). Schemas are on both disks too. So one old disk loses no rows.
- A file beside each copy of the log, and the announcement in the ledger, have the last number, version and row counts. The leader sends its own with the anchor, ahead of any work.
  It overwrites the ledger's announcement only after the site has echoed that beat.
- A site that lacks what any of them saw serves nothing and deletes nothing (`MissedPublication`), until it has those very rows again or its operator gives them up.
- The record keeps the names of the last 1,000 versions. A restored site that publishes before it meets a leader reaches the ledger's number with other rows, and a number alone would let that pass.

**Tests.** `SiteFilesTest` goes through each file and folder of a running lender with five faults and no coordinator, and fails on a kind of file that it does not know. It has no partner, archive or workers.
`LostPublicationTest` has only the ledger as a witness. `StoreMigrationTest` opens a store of format 5 that the last release wrote.

**Cost.** Store format 6, and five new fields on the wire. A publication writes three more small files, and the command waits up to 5 s for the ledger if a coordinator is connected.

**Rejected.** Reading the version from the log's own lines: they name a version only once a job has used it, and have no order among versions. Copying the whole record beside the log: auditors read that folder, and the names of tables are unkeyed hashes of rows.
Refusing every publication while no leader answers: an owner could not correct data during an outage.

**What remains.** If all of a site's disks go back to before a publication that no coordinator heard of, no witness is left. The command says so when it returns in that state.
A partner's record of served ranges was on the mark disk alone, so an old one let it serve two ranges that differ by a few rows. It is now on both disks, and their union counts (`ServedRangesTest`). Nothing witnesses it if both are old.
