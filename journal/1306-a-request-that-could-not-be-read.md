# A request that could not be read for a moment

Component: ledger. Status: current.

Found by a tester of the promises.

**How it showed.** One `open` failed at a lone coordinator, and an accepted job ended as `INTERNAL`.

**Cause.** An attempt reads its request back from the ledger, and took a failed read for a bug. With peers, one of them supplies the bytes.

**Fix.** The read is tried each second, 60 times in all.

**Test.** `LoneCoordinatorTest.aJobWhoseRequestCannotBeReadForAMomentStillRuns`.

**Cost.** A job whose request is really damaged, in every copy, keeps its place for a minute before it fails.
