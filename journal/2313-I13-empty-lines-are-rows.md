# I13: empty lines were rows in a file of one column

Component: import. Status: current.

**Found by.** An independent model-run test of the import, and a second one of the first fix.

**How it showed.** 400 values gave 401 rows with an empty last line, and 801 with CR CR LF. After the first fix, three parts gave 520 rows for 600.

**Cause.** Databases write a null there as an empty line, and editors leave empty lines at the end. The import first took them all for nulls, and then those at the end for nothing. Both were guesses.

**Fix.** `OneColumnText` takes CR CR LF for one line end. Empty lines at the end are refused, until `missing` lists `""` or a count of rows shows that they are none. A quoted `""` is always a row. A repeated header is none.

**Test.** `EachRowOnceTest`: `oneColumnHasTheRowsThatTwoWouldHave`, `onlyItsOwnerKnowsWhetherAPartOfOneColumnEndsWithAMissingCell`.

**Cost.** A file of one column with a stray empty last line is refused.

**Turned down.** Letting one part's empty lines speak for the others would mend the case that was found, and still lose the nulls of a file that is sorted with them last.
