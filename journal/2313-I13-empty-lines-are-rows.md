# I13: empty lines were rows in a file of one column

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** 400 values gave 401 rows with an empty last line, and 801 with CR CR LF.

**Cause.** Databases write a null there as an empty line, so every empty line was one.

**Fix.** `OneColumnText` takes CR CR LF for one line end, and leaves out empty lines at the end. If the file has others, the last ones may be nulls too, and it is refused until `missing` lists `""`. A quoted `""` is always a row. A repeated header is none.

**Test.** `EachRowOnceTest`: `oneColumnHasTheRowsThatTwoWouldHave`, `oneColumnMayEndWithAMissingCell`.

**Cost.** If a file's only nulls are unquoted and at its end, they are left out unless `missing` lists `""`.
