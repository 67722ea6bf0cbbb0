# An archive is made once

Component: operations. Status: current.

Bug L10.

**How it showed.** With the archive's disk unmounted, the site made the folder again under the mount point, moved its segments there and
deleted them from the log. An archive that hung kept a site from rebuilding its store, and the documented audit failed at every new site.

**Cause.** Each round created the folder. Closing the archiver waited for the round. The audit required a folder that was not made before
the third segment.

**Fix.** An archive is made at the site's first start with it, and gets a random marker, of which `mark_dir` has a copy. Nothing is written to a
folder without that marker, and the marker is read again before a segment is deleted. An archive of an earlier release is adopted if it
holds segments. An empty or missing folder is adopted only while the log still has its first segment, or else once the operator has put a marker there.
Closing waits for nothing, a round that hangs keeps the next archiver out, and 30 s on one segment count as failing. The audit takes a
missing archive for an empty one, so the chain alone decides.

A disk that is not mounted at that very first start cannot be told from a new archive. Once it is mounted, the site reports the wrong marker.

**Tests.** `LogArchiverTest`: `anArchiveThatIsNotMountedIsGivenNothing` and the two after it.

**Cost.** A hidden file in each archive, and a folder in `mark_dir`. Adding an empty archive late, or replacing one, takes one step by hand.
