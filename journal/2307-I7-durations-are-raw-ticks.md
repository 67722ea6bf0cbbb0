# I7: durations were read as raw ticks

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** The same delays had a mean of 4.9e15 at one lender, and 4.9e12 at another.

**Cause.** Parquet has no such type. Arrow notes it in `ARROW:schema`, which DuckDB does not read.

**Fix.** `FrameMetadata` reads that note with Arrow's own classes. Durations are days, like differences of dates. Calendar periods are their first day, and others are refused. A key that pandas stored only as a range is rebuilt. A 16-bit float is its shortest decimal, as a 32-bit one is.

**Two faults of that fix.** An independent model-run test found the first.

- Arrow keeps pandas' note when it slices or partitions a table, so two slices got the same keys, and joined the wrong borrowers. A range now counts only if it is as long as its file, as in pandas. Otherwise the file has no key, and its joins are refused.
- Days were appended to stored ticks, or pooled with another lender's. A duration now carries the unit `elapsed days`, and `Currencies` refuses plain numbers beside it, in an append and between sites. Parts must agree too.

**Test.** `RecordedByTheFormatTest`, `AppendTest.daysAreNotAddedToTicksNorTicksToDays`. The files `pandas-*.parquet` were written by pandas 3.0.6 and pyarrow 24.0.0. The other notes are built with Arrow's Java classes.

**Cost.** The dependency `arrow-format`. A lender that has the days in CSV must name their unit. A table that Arrow has sorted keeps a range of the right length, and gets the same wrong keys here as in pandas: nothing in the file shows it.

**Turned down.** Converting stored ticks. The store does not know their unit, or that they were durations.
