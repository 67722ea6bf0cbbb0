# A page that the disk cannot read

Component: store. Status: current.

Follows the lead "read errors under the mapping".

**How it showed.** One page of a table was made unreadable, as a hole in a full tmpfs. Within a second the site's JVM crashed in the checksum's
machine code. A start checks every block in the same way, so a bad sector would have crashed each start too, though the table can be rebuilt.

**Cause.** The scrubber, the check at a start, the footer's check and a worker's check of its blocks ran CRC-32C on the mapping itself. The JVM survives
a `SIGBUS` in a copy, but not there.

**Fix.** Those checks read the file, where such a page is an `IOException`. It marks the table as corrupt, and the site rebuilds it. A table that
could not be read is replaced only once its successor is whole. A scan's copy of a block that meets such a page marks the table too, and a worker fetches the block again.

**Test.** `TableTest.aPageThatCannotBeReadMarksItsTableAndCrashesNothing`, which crashed its JVM before. The scan's and the worker's paths have no test, since
the JVM does not say when it delivers that error.

**Cost.** The check at a start, and a worker's check of what it has stored, copy each byte once more; not measured. A product with a kept table still reads a few
sample rows in place, which [1220](1220-a-bad-page-under-a-kept-product.md) deals with.
