# T37: A hung archive kept an upgraded site down

Component: store. Status: current.

Found by an independent model-run test of upgrades. A site whose log archive did not answer stayed `starting` at its first start with 0.3.0.

**Cause.** The fix of [M8](2608-M8-an-old-job-cannot-be-repeated-after-a-publication.md) read the archives on the starting thread.

**Fix.** Another thread reads them. The file `served-jobs-in-archives` in `mark_dir` stays until all have been read, so a crash, or an archive that is mounted later, no longer loses their notes.

**Tests.** `ServedJobsFromLogTest`, and `OldVersionsTest.soCanOneWhoseLineIsOnlyInAnArchive`, whose archive is now missing at the first start.

**Cost.** Until they have been read, a job from before 0.2.0 whose line is only there cannot be repeated on a replaced version. The log itself is still read before the site serves.
