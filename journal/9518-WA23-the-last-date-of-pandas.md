# WA23: `predict` took the last date of pandas for infinity

Component: library. Status: current.

**Found by** an independent model-run test of the fix for WA7. `predict` gave 1.0000 for rows dated `pd.Timestamp.max`, where `larkspur score` and the SQL export gave 0.2832.

**Cause.** That fix took the largest whole number of any type of time for Parquet's infinity. In nanoseconds it is 2262-04-11, which a site reads from a CSV file as a date.

**Fix.** In nanoseconds it is a date. A Parquet file with that same value is still read as infinity at the site, since DuckDB does so. Both lie in a column's top bin, and a fit refuses an infinite number.

**Test.** `test_drawn_scores.py::test_the_last_date_of_pandas_is_a_date`.
