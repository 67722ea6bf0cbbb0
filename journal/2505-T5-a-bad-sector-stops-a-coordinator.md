# T5: one unreadable sector, or one bit of a header, stopped a coordinator for good

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers.

**The sector.** Reading the log, and copying a database for a salvage, threw an error that the start took for a passing one. `BadSectors` tries each 4 KiB three times, names the file,
and then gives bytes that fail every checksum, so the usual repair follows. They are not zeros, which would pass for the log's padding. The mark and Ratis's small files are read the same way.

**The header.** Byte 18 names the release of SQLite that may write the file. A higher value makes it read-only, and `integrity_check` passes. `DatabaseCheck.requireLayout` reads that byte, for the spare too.
Counting `SQLITE_READONLY` as damage would have been shorter, but a wrong owner or a read-only mount gives the same code.

Cost: the log is read in smaller steps at a start. Tests: `OneDamagedCopyTest.aBitThatMakesADatabaseReadOnlyIsDamage` and `BadSectorsTest`.
