# K16: headings, keyed subtotals, months and `NA` were imported in silence

Component: import. Status: current.

**Found by** a model-run review of the limitations that the manual and the journal admitted.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A heading between groups was a row | Only notes at the end were looked for | A keyless line of one cell is refused, unless the rows' gaps explain it | `SummaryLinesTest` |
| A subtotal with a key was a loan | A key ended the search | `SummaryRows` judges keyed lines of text that have a label | `SummaryLinesTest` |
| `01.2024` was 1.2024 | It parses as a number | A column of nothing else is drafted as dates, and is refused without a schema | `SettingsTest.monthsWithAPointAreNoNumbers` |
| Parquet's text `NA` was missing under a schema that lacked it | The marks of CSV held there too | Refused until the schema or `missing` lists it | `SettingsTest.theTextNaInParquetIsMissingOnlyOnTheOwnersWord` |

**Cost.** An owner whose Parquet `NA` does mean missing must say so once. Keyed text files with a column of words are searched, so their import does more for each cell.

**Still open.**

- A subtotal that has a key of its own and no label is a loan. That is a choice: doubting such lines would now and then refuse a plain keyed export by chance.
- A spreadsheet's serial date is a number. 45322 is also an income, and refusing whole numbers in that range would refuse incomes. Where the schema says `date`, it is refused. `SettingsTest.aSerialDateIsNoNumber` is expected to fail.
- `publish` takes `loan.csv` for a new dataset beside `loans`. Refusing a new dataset with an old one's columns would refuse `cards.csv`, or a hold-out sample. No row is lost or misread, and the command says
  that it added `loan`, and that `loans` was not in the folder. An append refuses it.
