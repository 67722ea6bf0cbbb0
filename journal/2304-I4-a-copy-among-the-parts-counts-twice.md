# I4: a copy among the parts was counted twice

Component: import. Status: superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md).

**Found by.** An independent model-run test of the import, and a second one of the first fix.

**How it showed.** `Copy of part-1.csv` gave 800 rows for 600, and the parts' concatenation 1,200. After the first fix, `unsecured_2024.csv` was refused beside `secured_2024.csv`, even with keys, and an edited copy named `part-3.csv` was still read.

**Cause.** Copies were known by their names. The first fix added names, and compared contents only for equality.

**Fix.** In a folder without keys or a stated `rows`, `PartContents` refuses a part that equals another or several neighbours together, and `SharedRows` one that has over half its rows in another.
The rules on any letters before a name, and on a file without a number, are gone. `PartNames` refuses a link to another part, and `CommitMarkers` reads Databricks' record of replaced and uncommitted parts.

One rule on names stays, and a key or `rows` now lifts it: another part's name with something after it, or after a space. `part-1 (1).csv` may be a second export with every balance changed, which no comparison of rows can show.
A third model-run test found that a copy saved with fewer digits shared no row with its original. Cells are now compared in 32 bits (`aCopyThatWasSavedWithFewerDigitsIsNamed`).

**Test.** `EachRowOnceTest`: `aCopyAmongThePartsIsNamed`, `aCopyThatWasEditedIsKnownUnderAnyName`, `partsWithOtherRowsMayHaveNamesThatAreAlike`, `partsOfFewDifferentRowsShareThemByChance`, `onlyCommittedPartsAreRead`.
The markers in that test are written by the test, not by Databricks.

**Cost.** Keyless monthly snapshots of the same unchanged loans need `rows`, unless their month is a column. So do tiny parts that are equal by chance. A copy under a part's name, with most of its rows changed, is still read: nothing tells it from new loans.

**Tried, or turned down.** Refusing all equal parts stopped `TableImporterTest`, whose parts repeat one row. Counting all shared rows would refuse any table of a few flags.
So only rows that come once in each part count, and they must be four times as many as the repeats within a part would predict.
