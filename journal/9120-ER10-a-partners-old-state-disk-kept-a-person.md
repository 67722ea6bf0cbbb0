# ER10: a partner's old `state_dir` kept an erased person

Component: store. Status: current.

**Found by** an independent model-run test. The sorted copy of the partner's earlier table came back with the disk, and stayed until the next publication.

**Cause.** Its cleaner never ran at a start.

**Fix.** It lies in the folder of an earlier count of erasures, which a start deletes.

**Test.** `ErasureTest.anOldDiskBringsNothingBack`.

**Cost.** Nothing.
