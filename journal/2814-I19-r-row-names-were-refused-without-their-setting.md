# I19: R's row names were refused without naming their setting

Component: import. Status: current.

**Found by** an independent model-run test of the clients.

**How it showed.** A file from `write.table`, whose rows have one cell more than its header, was refused. The message advised renaming columns, `separator` and `header_line`, but not `row_names`, which reads it.

**Cause.** Only the rarer case, with an empty last column, named that setting.

**Fix.** `CsvReader` names it too. It costs nothing.

**Test.** `EachRowOnceTest.rowNamesBeforeFullRowsAreRefusedWithTheSettingThatReadsThem`.

**Left as they are,** from the same test. On the command line `o=2024.10` is a number, as its help says, and so names the output `2024.1`. Quotes keep it as text.
A repeated argument takes its last value, which lets a wrapper script give defaults. A partition `rate=4.125` has two readings, and `decimal` settles it.
