# C18, C19: the client misread durations, decimals and bytes

Component: library. Status: current.

**Found by** an independent model-run test of the client, which scored the very Parquet files that a site served.

| How it showed | Cause | Fix |
|---|---|---|
| C18: `predict` gave a mean probability of 0.0000 for 0.3027 | A duration became its nanoseconds, where a site reads days | Durations are read in days, in Python and from DuckDB's `INTERVAL` |
| C19: the DuckDB query gave 0.28 for 0.40 | The text of a `DECIMAL` has all its zeros, and that of a `BLOB` has escapes, so known levels passed for unseen ones | Both are read as a site reads them. So is a `TIMESTAMP` for a level that is a date |
| A 16-bit 0.7 fell in the next bin | It was widened to 32 bits before its shortest decimal was taken | It keeps its own width |

A period of pandas was an error, and is now its first day, as at a site.

**Left.** DuckDB shows Arrow's durations in a Parquet file as plain ticks, and no query can tell those from days. Bytes that are neither UTF-8 nor a level fail the query.

**Cost.** The query is longer.

**Test.** `test_same_cells.py`.
