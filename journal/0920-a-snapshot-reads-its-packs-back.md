# A snapshot reads its packs back

Component: ledger. Status: superseded by [1545](1545-the-ledger-in-a-database.md).

The gap that `0700` left.

**How it showed.** A byte of a pack was damaged before the next snapshot. That snapshot let the log go, which had the only sound copy at a lone coordinator.

**Cause.** A sync that succeeded was taken for proof that the disk had the bytes.

**Fix.** After the sync, each piece that is new since the last snapshot is read past the page cache (`UncachedFile`), where the file system allows that.
One that fails its checksum is written again from the log's entry, and read once more. If that fails too, no snapshot is taken, and the ledger restarts from its log.
An image is read back in the same way before it gets its name. Recovery logs are not, since their loss costs only time. A drive's own cache cannot be passed by.

**Tests.** `LoneCoordinatorTest.aSnapshotWritesAgainWhatItsPackHasLost`, `UncachedFileTest`. Two tests in `CatchUpTest` now damage their pack after a snapshot, which would otherwise mend it.

**Cost.** Each result is read once from the disk, and entries wait meanwhile, as they do for the sync. To keep that short, 512 MiB of log now also bring on a snapshot.
