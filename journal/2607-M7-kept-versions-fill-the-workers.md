# M7: Kept versions filled the workers, and deleted blocks stayed there

Component: workers. Status: current.

**Found by:** an independent model-run test of sites with workers. The deleted blocks are also the second half of X10.

**How it showed.** After three appends a worker held 5.96 even shares, where the manual asks for 2.75. An erased borrower's income could be read from a worker's mapping three minutes after its file was deleted.

**Cause.** The gateway told its workers to keep every version that could be pinned, also those kept only for repeats. A worker then only unlinked what it dropped, and its mapping held the blocks until a full collection.

**Fix.** Workers keep the current version and those that are pinned. A dropped file is unmapped before it is deleted. A pass that still reads it, as when a worker's orders lag behind a publication, gets each block from the gateway and stores none.
Emptying the file was tried first. That frees its blocks, but each publication would still leave mappings behind.

**Cost.** A repeat on an older version fetches its segments again. Each block that is read takes a read lock.

**Tests.** `LostWorkersTest.aVersionThatIsMerelyKeptLeavesNoCellAtAWorkerAndIsFetchedAgainForARepeat`, which replaces a cluster's test that was run only by hand, and `BlockFileTest`.
