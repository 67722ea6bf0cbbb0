# Copies, backups and odd first rows

Component: import. Status: current.

The import of [1410](1410-a-sites-own-format.md) and [1411](1411-lines-files-and-names.md) was tried on about 90 more exports, written to imitate spreadsheets and warehouses. Most were right.
These were wrong without a word:

| Export | What happened |
|---|---|
| `part-1 (1).csv`, `part-0.csv.gz` beside `part-0.csv`, or `backup/` among the parts | 300 or 400 rows for 200, since there was no key to collide |
| Snowflake's partition `_NULL_` | hidden like `_SUCCESS`: 100 rows for 200 |
| `backup/2023-12.csv` or `raw/tape_2024.csv` | a new dataset, without the `skip` of the real one |
| `part-00000.csv`, `loans_2024.csv` or `export/loans/` where others have `loans` | other datasets, so jobs on `loans` lacked that lender |
| no header, and `-` or `n.a.` for a number in the first row | that row became the public names |
| `Confidential,,`, two lines of notes, or `Average` under the table | loans |
| `01.2024;1.234` | the month proved a decimal point, so the amount was a thousandth |
| a byte-order mark under an inherited `windows-1252`, and UTF-32 | `key` became a column |

## Which folder is a dataset

"Any digit in the name" was the mistake: backups have dates. A folder is now a dataset if its files are named as programs name parts, or after the folder, or if it has a schema.
We weighed three ways to treat the rest.

| Option | Result |
|---|---|
| pass over all | a lender is left out in silence again |
| refuse all | a site that keeps `backup/` beside its data stops publishing, and gains nothing |
| **refuse, unless the name says that it is a backup** | `loans_old` counts as one only beside `loans` |

Among parts a copy is told by its name: another part's name and more, which is not a further digit. Asking all names to have one shape was the other idea, but Spark's have a random
identifier and Hive appends `_copy_1` to new rows. Comparing contents would miss an older export, and would refuse two small partitions that are equal by chance.

## Headers

One word above numbers had been proof of a header. Now the columns vote: such a word counts two, unless it is a placeholder, and a name that comes again below counts one against.
A date above dates decides at once. Numbered columns count too, since pandas's `0,1,2` above floats had been refused. Of 213 tables of R's packages, saved in three ways, the same three are refused
as before, and all the others are refused once their header is cut off.

A header that comes again is dropped. Our first try dropped every line like the first, and so ate half of a file of flags that had no header. The line must now be unlike the row above it.

## Bytes to text

Commons IO reads the byte-order mark, in place of our own tests of the first bytes, which missed UTF-32 and anything within gzip. The test for gzip stays, since BigQuery compresses under whatever name it is given.

## Left open

Under an agreed schema nothing compares currencies between lenders, or between versions of a site that has no format file: the schema would need a unit. In a file without keys, a heading between two groups of rows is a row of
missing cells. `01.2024` is a number unless the schema says `date`.
