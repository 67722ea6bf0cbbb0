# V1, V3, V4: what a Parquet file records, and DuckDB passes over

Component: import. Status: current.

**A codec's checksum (V1).** A flipped bit in a GZIP page was published. We flipped one under each codec that has a checksum. DuckDB compares ZSTD's, where the writer gave one, and ignores GZIP's. Snappy, Brotli and raw LZ4 have none.
So `PageChecksums` inflates each GZIP page with Commons Compress, which compares the trailer, and a test holds DuckDB to the other. A page of the second version has its levels before the stream, and may have no stream.
GZIP files are thus inflated twice, so the columns' chunks are checked in parallel.

**The old calendar (V3).** Spark's `0001-01-01` is stored as the day that we call 0000-12-30, so a mark for a gap matched nothing.

| Option | Against |
|---|---|
| Refuse early dates in such files | `0001-01-01` for "never" is common, and Spark 2 cannot write it otherwise |
| Convert in SQL | Times need the JDK's two histories of each zone |
| **Convert with `GregorianCalendar`, which wrote them** | A column of dates that a schema calls text is not converted |

The notes differ by type: 96-bit times have their own, and were old until Spark 3.1. A time without a zone was never old. Hive has a note for dates. We had no Spark to write files with: the notes are from our knowledge of it, and 96-bit times are tested without a file.

**Folders of nulls (V4).** A folder's name has no null, yet was read by the rule for Parquet's cells, which do. Reading it as a CSV cell would make `region=NA` a gap, which no writer means. So the names that writers give to null are gaps, in their exact case,
unless the schema has that level. `None` stays a level, as in a CSV file: lenders have `collateral=None`, and `missing` can list it.

**Tests.** `CodecChecksumsTest`, `OldCalendarTest`, and `PartsTest.aPartitionOfNullsIsAGapInEveryKindOfColumn`. Each failed first.
