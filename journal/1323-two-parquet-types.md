# Two Parquet types that were misread

Component: import. Status: current.

Found by a tester of the clients and the import.

**How it showed.** In a `DECIMAL(76, 38)` column, which is what BigQuery's `BIGNUMERIC` becomes, 1.14 was read as 1.1400000000000001. A count of the rows up to 1.14 gave 800 for 1,000.
And a file with pandas' times with a zone was refused as damaged.

**Cause.** DuckDB has no decimal of over 38 digits, and converts one by inexact arithmetic. For zoned nanoseconds it has a type of their own, which lacks two functions that the reader called.

**Fix.** A wide decimal becomes the nearest number of 15 digits, if that is within 5e-16 of what DuckDB gives. Of 200,000 random values of up to 15 digits, 57,348 were off before, by at most 3.3e-16,
and rounding to 15 digits gave every one back. Zoned nanoseconds are read as plain ones, in UTC.

A second tester broke the first version of both. It read zoned times in the machine's own zone, and rounded exact whole numbers of 16 digits. Only numbers under 1e15 are now rounded.

**Tests.** `SourceFilesTest.aDecimalOfOver38DigitsIsTheNumberThatWasWritten`, `aWideWholeNumberKeepsItsSixteenthDigit`, `aTimeInNanosecondsMayHaveAZone` and `theMachinesOwnZoneDoesNotMoveATime`.

**Cost.** A wide decimal with more than 15 significant digits is still only within 1e-15 of its value. A site that imported such a column earlier keeps its table, and
[can rebuild it](1326-a-rebuild-by-the-earlier-rules.md), until it publishes the file again.
