# H16: one limit for all read-ahead

Component: store. Status: current.

**How it showed.** By reading the code. Each table that was too large for the page cache kept up to 16 blocks outside the heap, for as long as it was open: 50 MiB at 400 columns, and more for wider ones.

**Cause.** Each `DirectReader` had buffers of its own, limited in number and not in bytes.

**Fix.** All tables of a process share one `ReadAhead` of 52 MiB. That is a fixed part of the gigabyte that `PageCachePolicy` sets aside for what lies outside the heap. Wide tables read fewer blocks ahead. Blocks that no scan has come for give way, and a block without room is read when it is needed.

**Test.** `DirectReaderTest.manyTablesShareOneLimitAndThoseAtRestGiveWay`.

**Cost.** Scans of several such tables at once, or of more than 400 columns, overlap less with the disk. Not measured.
