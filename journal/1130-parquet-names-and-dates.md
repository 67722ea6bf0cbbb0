# Three ways in which a Parquet file was misread

Component: import. Status: current.

**Showed.** A column `A` beside `a` became `A_1`. Worse, `key` after `Key` became `key_1`: the file then had no keys, its rows were paired by
position, and the keys were a column that any script could read. A date of `infinity` became a missing cell, so an open loan failed
`closed > "2020-01-01"`. A time of 23:59:59.999999999 moved to the next day.

**Cause.** DuckDB takes names without regard to case, and renames the later one. Its `epoch_us` is null for an endless date, and rounds nanoseconds.

**Fix.** `ParquetReader` takes the names from the file's own schema, and selects columns by position. A name that occurs twice is refused, as in CSV.
An endless date is an infinity, in CSV too. Nanoseconds are rounded down, as in CSV. The client bins such dates as plain days, since its search for
edges would otherwise meet the rule against numbers such as 20200101.

**Tests.** `SourceFilesTest`, from `parquetNamesThatDifferOnlyInCaseAreKept` to `aTimeInNanosecondsIsTheSameInBothFormats`, and
`test_dates_that_stand_for_never_have_bins_of_their_own` in `test_odd_calls.py`.

**Cost.** Tables that an earlier release made of such files are served as they are. They are [rebuilt as they were](1326-a-rebuild-by-the-earlier-rules.md) too.
To mend them, publish those files again after the upgrade. A schema that lists `A_1` must
be corrected.
