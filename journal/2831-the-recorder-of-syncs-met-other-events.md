# The recorder of syncs met other events

Component: testing. Status: current.

**Found by** CI, where `LogFolderSyncTest.aRunningLedgerSyncsItsLogsFolderWhenItBeginsASegment` failed. The part of the output that was kept held only its name.

**What failed.** It passed 40 runs of 40 beside one other test, on overloaded cores. Reading the ledger's code gave four wrong guesses. Repeating it beside its own package's concurrent classes showed it within three tries: `Attempt to get unknown field "path"`.

**Cause.** `Syncs` reads the JVM's flight recorder, and took every event for a sync. JUnit writes an event of its own into every recording whenever a test ends. So the test failed if another ended during its few seconds.

**Fix.** `Syncs` keeps only the events of a sync. The product was not at fault, and no assertion changed.
