# I7: durations were read as raw ticks

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** The same delays had a mean of 4.9e15 at one lender, and 4.9e12 at another.

**Cause.** Parquet has no such type. Arrow notes it in `ARROW:schema`, which DuckDB does not read.

**Fix.** `FrameMetadata` reads that note with Arrow's own classes. Durations are days, like differences of dates. Calendar periods are their first day, and others are refused. A key that pandas stored only as a range is rebuilt.

**Test.** `RecordedByTheFormatTest`. Its notes are built with Arrow's Java classes, not by pandas.

**Cost.** The dependency `arrow-format`. A dataset that was published with ticks must be published whole before rows are appended, or it would hold both. A 16-bit float is still read to the digits of a 32-bit one.
