# WA7: score took an endless date for a gap

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** `larkspur score` gave 0.10 where `predict_proba` gave 0.60, for each loan with the date `infinity`.

**Cause.** It turned the site's days into NumPy's dates, which have no infinity, and back.

**Fix.** The stored days go to the model as they are. The same kind of fault was looked for in the other two scorers:

| Cell | Was | Found by |
|---|---|---|
| A whole number of over 53 bits, in SQLite | NULL | the drawn test |
| A time within half a millisecond of an edge, in SQLite | rounded into the other bin | reading |
| `05/01/23`, in DuckDB | cast year first. It is now NULL | reading |
| Parquet's endless dates as NumPy's, in `predict` | finite, or overflowed | reading |
| Polars' 128-bit integers (HA13) | a panic | [8600](8600-the-record-against-the-promises.md) |

Python and SQL still refuse most cells as people write them, such as `31-Jan-2023` and `(68)`. They know nothing of a site's format file, so its own marks for gaps and its decimal comma are the caller's to convert.

**Test.** `test_drawn_scores.py`: 3,000 drawn rows through the import, two models and all four scorers, and written forms that must be scored alike or refused. It has a stand-in for Polars, which the tests do not install.

**Cost.** SQLite's query has three more values for each date.
