# ER3: an old `mark_dir` undid an erasure

Component: store. Status: current.

**Found by** an independent model-run test. A loan that had left was erased, and the site came back with an older `mark_dir`. The row was copied back, and jobs were repeated on it.

**Cause.** An erasure that changed no row made the same version, and took no new number. The old list tied with the new one, and won.

**Fix.** Every erasure makes a new name, and so takes a number. If both disks are old, the loss can be accepted only after erasing again, and publishing the very same rows is that erasure.

**Test.** `ErasureTest.anOldDiskBringsNothingBack` and `theLossOfAnErasureIsAcceptedOnlyOnceItIsMadeAgain`.

**Cost.** One more step for an owner who has lost both disks' latest state.
