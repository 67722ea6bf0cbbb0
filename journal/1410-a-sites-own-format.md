# A site's own format, found once and never guessed

Component: import. Status: current.

**Bugs N19, N12, N13 and N15.** The import took one dialect. It refused 23 ordinary exports of one table, and what it did not recognise as a number or a date, such as
`23276.06 EUR` or `Jan-2024`, it drafted as levels.

## Where the dialect is kept

| Option | Why not, or why |
|---|---|
| in `<dataset>.schema.json` | that file is the same at every site, and lenders export in different ways |
| nowhere: detect at each import | a month whose days are all below 13 could not be read, though last month's file had settled the order |
| **in `<dataset>.format.json`, the site's own** | it travels like the rare values: drafted beside the file, archived with the version, inherited by the next |

A plain file gets no format file, so old schemas mean what they did. A lender that was handed an agreed schema has none either. Its import reads the first 50,000 cells for proof,
and goes on only while a doubt remains. A setting without proof stays open, and the first cell that needs it stops the import by name. Percentages, two-digit years and units other than
currencies are never settled from the file: another lender's `12` may be `12%`, `69` may be a year of birth, and `1.2 k` is not 1.2.

## What DuckDB does, and what it does not

Its sniffer finds the separator. We did not let it read the file: its errors quote cells, and its rows have no line numbers for the checks of [1411](1411-lines-files-and-names.md).
The options took three tries, on 17 small files and on 229 tables of R's packages, each saved with commas and with semicolons.

| Options | Result |
|---|---|
| defaults | one short line, or `(200 rows affected)`, and it answers `\|` with one column |
| `ignore_errors` | a title's comma wins over the table's semicolons |
| `null_padding`, not strict | right on all 17, so we took it. Then it was wrong on about a quarter of R's semicolon files, whose headers are quoted |
| **`null_padding`, strict** | right on all but a file of one column |

It prefers the separator that gives most columns, and so took the commas of `1,5;2,5` in four tables once their quotes were gone. It is now shown the sample without those. Starting it costs 0.7 s, so a file that is plainly
separated by commas never does. Its count of lines to skip missed a title that was padded with commas, so the header is found here.
The CSV parser's own escapes would turn `\N` into `N`, so backslashes are undone only within quotes.

With commas, 226 tables give the same cells as before, and two are refused as before. The last, one column of distinct texts, now needs `header_line`.

## Parquet's floats

A 32-bit 0.8 is now the double 0.8, as in its owner's CSV export. Rounding to five to nine digits finds the shortest decimal without printing it, and a test compares that with `Float.toString`.
It takes 14 ns a cell in a loop by itself. Testing each length by a division took 17.

## Speed

The whole import of 1.5 million rows, in seconds of processor time, old and new in turn on three cores of a busy machine. The first two give the same table to the bit.

| File | Before | After |
|---|---|---|
| CSV, 224 MB, 19 columns, 7 runs | 6.7 (6.0 to 7.7) | 6.7 (6.0 to 8.8) |
| the same as Parquet, 3 runs | 4.8 (4.1 to 5.1) | 5.0 (4.2 to 5.3) |
| Parquet, 16 columns of 32-bit floats, 3 runs | 4.0 (3.9 to 4.1) | 4.9 (4.7 to 5.0) |

The checks of each CSV line seemed to cost up to a fifth at first, though the runs varied as much. Remembering the days that a column has already parsed is meant to pay for them. The floats' fifth is the price of the right answer.

## Left open

A spreadsheet's serial dates are numbers unless the schema says `date`, and then they are refused. Without a schema `KEY` is a column like any other, as it always was.
A Parquet text `NA` is still missing under a schema that does not list it, since stored schemas must keep their meaning.
