# Round trips of drawn tables

`RoundTripTest` draws 24 tables, with keys and without, and saves each in nine ways: as CSV like pandas, R's `write.csv` and `write.table`, English and German Excel and a warehouse, and as Parquet like pandas, R and a warehouse.
The test imitates those programs, and does not run them. Each writer saves three tables in parts, and one as a publication and an append. A table must be read cell for cell, at once or after the one setting that its refusal names.
`-Dtables=N` draws more.

`SummaryLinesTest` draws honest keyless books of one to five columns, with identifiers, names or rare levels, and counts those that need `rows`. `-Dbooks=N` draws more.
