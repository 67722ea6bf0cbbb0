# T11: a file of 200,000 columns was not refused within 75 s

Component: import. Status: current.

**Found by.** An independent model-run test of the running system.

**How it showed.** A keyless file had no refusal after 75 s.

**Cause.** The limit was tested after the header had been compared with the rows, which is quadratic in the columns.

**Fix.** `ColumnNames.check` tests it first.

**Test.** `EachRowOnceTest.tooManyColumnsAreRefusedBeforeAnyRowIsRead`.

**Cost.** None.
