# Mean keys of older tables

Component: store. Status: current.

Bug P8, which [0628](0628-mean-keys-beyond-a-double.md) left open for tables that an earlier release imported.

**How it showed.** After an upgrade, such a table's footer still lacked the rest of its mean key. Importing the same rows again did not help: a file is named after its content, and the old one is kept.

**Cause.** The rest was worked out only as a table was written.

**Fix.** A site works it out from the keys in its archive, if their digest is the footer's. Only a table of at most 8,192 rows with keys beyond 2^53 can need that.

**Test.** `TableTest.aTableOfAnEarlierReleaseGetsTheRestOfItsMeanKey`.

**Cost.** Up to 128 KiB are read for each such table, at a start and at a publication.
