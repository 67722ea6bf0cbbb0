# A publication that failed took effect at the next start

Component: store. Status: current.

Found by a tester who checked the promises.

**How it showed.** `mark_dir` filled up between two small writes. `publish` failed, and jobs used the old data. After a restart they used the new.

**Cause.** Writing the list of versions is the act of publishing. If the history could not be written after it, the list was taken back later, which needs room too.

**Fix.** The list is taken back at once. If that fails, the publication stands: it is served and confirmed. The history is completed at the next start, or before the next publication is judged.

**Test.** `PublishingTest.aPublicationThatCannotBeTakenOffTheListAgainStands`.

**Cost.** None.
