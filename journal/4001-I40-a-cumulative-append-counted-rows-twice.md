# I40: A cumulative append without keys counted rows twice

Component: import. Status: superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md).

**Found by:** an independent model-run reading of the code for appends. A test of the store then showed it.

**How it showed.** A dataset without keys had 1,000 rows. An export of those and 200 more was appended, and it had 2,200. Last month's file with a few rows changed was added again too.

**Cause.** An append was known for a repeat only if it was exactly an earlier one. The parts of one folder were already compared row by row, by `SharedRows`.

**Fix.** `TableAppender` gives `SharedRows` the fingerprints of the served rows and of the new ones. It refuses if over a quarter of the smaller side is in both, and four times what equal rows within one side predict.
The bar for parts is a half, which would miss last month's rows beside a larger month's. `--allow-repeated-rows` appends the file. `--skip-repeated-rows` does not skip it, since that would lose its new rows.

**Cost.** Such an append reads the served fingerprints once more, 16 bytes a row. A column of fixed instalments that are nearly last month's needs the flag. One older test appended 60 of 100 served rows, all distinct, and now gives the flag.

**What stays.** Nothing shows an overlap among a few values, such as labels alone. One under a quarter passes, and so can a small file beside a large dataset, of which under ten rows are sampled.

**Tests.** In `AppendTest`, `aCumulativeOrCorrectedExportWithoutKeysIsAddedOnlyOnTheOwnersWord`, and `rowsWithoutKeysThatAreEqualByChanceAreAdded` for what must pass.
