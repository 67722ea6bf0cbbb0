# I17: sound months with a column of durations were refused

Component: import. Status: current.

**Found by** an independent model-run test of the import, which appended months to a file from pandas. The fix of [2307](2307-I7-durations-are-raw-ticks.md) brought in the first two.

| How it showed | Cause | Fix |
|---|---|---|
| A month in which the column was empty "has plain numbers" | Only units were compared | An empty column takes the other rows' unit, in appends and among parts |
| `30 days` from `to_csv` was refused under either unit | `days` did not mean `elapsed days` | It does in a cell |
| A file from fastparquet was called damaged | It stores durations as times of day, and DuckDB rejects one beyond 24 hours | The refusal names the column, and says to write it with pyarrow |

**Tests.** `AppendTest.anEmptyColumnHasNoUnitToConflictWithDays` and `daysAreNotAddedToTicksNorTicksToDays`, and `RecordedByTheFormatTest`.

**Left.** A Parquet `INTERVAL` is still no number, since its months have no length in days. A lender whose whole column is empty must name the unit, because the coordinator is not told that it is empty.
