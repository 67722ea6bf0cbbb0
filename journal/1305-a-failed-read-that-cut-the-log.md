# A failed read that cut the log

Component: ledger. Status: current.

Found by a tester of the promises.

**How it showed.** One read of a sound log failed while a lone coordinator started. It became ready, and all ten of its acknowledged results answered 404.

**Cause.** The log is read twice. `StartupCheck` found it sound. Ratis then read it under a policy that takes any failure for the end of the log, and cut the file there.
That policy was only there for an entry that a crash had torn.

**Fix.** `StartupCheck` cuts a torn entry itself, having compared what is left with the high-water mark. Ratis now fails if it cannot read, and changes nothing.
The start then fails, and the next one finds the log as it was.

**Tests.** `StartupCheckTest.ratisCutsNothingThatItFailsToRead` and `aTornEntryIsCutBeforeRatisReadsTheLog`.

**Cost.** A failed read costs one more start. A running leader can no longer read the sound part of a damaged segment that has left its cache, and sends a snapshot in its place.
