# X11: repeats kept an erased borrower on the disks, and in answers

Component: store. Status: current.

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The owner set `kept_versions` to 0 while an analyst repeated an old job, several at a time. The old version never went, and was kept again when the setting was put back.

**Cause.** A repeat could begin on any version that was still there, so each one's pin admitted the next. Nothing remembered that the version had been beyond those kept.

**Fix.** Such a version is retired for good, in the store's record. No repeat begins on it, and it goes with its last running job. A repeat now gets a note of its own, so that a running one can still be resumed.

**Tests.** `OldVersionsTest.noRepeatBeginsOnAVersionThatHasOnceBeenBeyondThoseKept`.

**Cost.** One more line under `served-jobs` for each repeat.
