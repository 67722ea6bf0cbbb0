# A failed publication counts for nothing (P7)

Component: store. Status: current.

**How it showed.** A publication failed at its last write. The next export, with one correction more, was refused under rule 7
against data that had never been served.

**Cause.** The history of tables was written before the list of versions.

**Fix.** The list is written first, then the history, and only then is the version served. If the history cannot be written, the
list is put back. After a crash between the two, the next start completes the history before it serves anything.

**Test.** `PublishingTest.aPublicationThatCannotBeRecordedCountsForNothing`, with a failure at either write.

**Cost.** Nothing.
