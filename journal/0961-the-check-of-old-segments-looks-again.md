# The check of old segments looks again

Component: operations. Status: current.

Two gaps in `0923`.

**How it showed.** A segment that was emptied or cut short in both copies, under a running site, was not missed until the next start.
And a check that the archiver overtook looked for the segment in the archives. If none answered just then, nothing left the site until the next check.

**Cause.** The check remembered where a segment ended for as long as its name was there, and read the mark only once.

**Fix.** It reads a segment's end again when either file's size, time or identity has changed. It reads the mark again before it looks in an archive.

**Tests.** In `LogArchiverTest`: `aSegmentThatIsCutShortInBothCopiesUnderARunningSiteIsMissed` and `aCheckThatTheArchiverOvertakesNeedsNoArchiveAndLeavesTheMarkAhead`.

**Cost.** Every 10 s, two calls to the file system for each segment that is still in the log.
