# Round trips of drawn tables

Component: import. Status: current.

`RoundTripTest` draws 24 tables, with keys and without, and saves each in nine ways: as CSV like pandas, R's `write.csv` and `write.table`, English and German Excel and a warehouse, and as Parquet like pandas, R and a warehouse.
The test imitates those programs, and does not run them. Each writer saves three tables in parts, and one as a publication and an append. A table must be read cell for cell, at once or after the one setting that its refusal names.
`-Dtables=N` draws more.

| Of 216 honest exports | Misread | Refused |
|---|---|---|
| at `5d4a73b1`, where the test fails for all nine writers | 88 (41%) | 56 (26%) |
| now | 0 | 56 (26%) |

The tables are drawn to be awkward. The 56 have R's unnamed row names beside an empty last column, or whole amounts that are all like `12,500`. Each is now read right with the setting that its refusal names.

## Honest files that are taken for summaries

`SummaryLinesTest` draws honest keyless books of one to five columns, with identifiers, names or rare levels, and counts those that need `rows`. `-Dbooks=N` draws more.

A wider draw, run once, had 20,000 files of 60 to 960 rows and one to three numbers. A quarter were sorted, a quarter had a running balance, and a quarter had gaps only in their last five rows. A sixth had a rare level `Average`.

| Refused | With the list of words (`0141d36e`) | Now |
|---|---|---|
| of 10,000 with keys | 0 | 6 |
| of 10,000 without | 1,185 | 145 |
| of those, with the rare levels | 1,119 | 30 |
| others, with gaps only at the end | 55 | 105 |
| the rest | 11 | 10 |

The six keyed files have the rare levels, and were refused at their last line. No keyed file of plain numbers was refused.
Late gaps cost more than before: a last row with a new name and the file's first gaps looks like a note. `rows` settles each.
