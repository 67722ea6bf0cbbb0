# T32: After an old or empty mark disk, no job on a kept version could be repeated

Component: store. Status: current.

Found by an independent model-run check of clients' records against the promises. The repeat got `VERSION_UNAVAILABLE`, though the site kept the version.

**Cause.** The notes of served jobs are only in `mark_dir`.

**Fix.** Each start notes the jobs that the boundary log has and the notes lack. `served-jobs-up-to` says from which line, and is moved on every 50,000 lines while no note is outstanding. It lies beside the notes, so an old disk has an old position.
A first version used a file that was deleted when a note failed. That covered a full disk, but an old disk brought the file back.

**Cost.** A start reads those lines and the rest of their segment. The first after an upgrade reads all that is not archived, which was not timed. Jobs whose lines are only in an archive are not noted again.

**Test.** `OldVersionsTest.norIfTheSiteIsGivenAnOlderDiskForItsNotes`.
