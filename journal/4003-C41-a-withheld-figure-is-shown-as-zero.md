# C41: A withheld figure is shown as 0

Component: library. Status: current.

**Found by:** an independent model-run test of the clients.

**How it showed.** `larkspur run library:describe` printed `max 0.00000`, and the console a count and a mean of 0 for a column with a few gaps.

**Cause.** The accuracy check takes only finite outputs. So `packed` in `tables.dml` writes 0 for the others, and a second table beneath that says which they are. Only the Python client unpacked them.

**Fix.** When a script of the library has ended and passed the check, `PackedTables` puts NaN and the infinities back, and names the rows of the lower half. That is stored, so every client gets it. No script of the library changed.

**Set aside.**

| Option | Against |
|---|---|
| Drop the lower half | It is the cleaner table. But a program that halves the rows would silently get half of the bins, and an installed Python client would fail |
| Restore on each download | Stored results would change, and the coordinator would have to guess whether an earlier script was the library's |
| A list of the packed outputs in the command and in the console | Two more copies of what the scripts know, and the API's other clients stay wrong |
| Let the library write NaN | It changes the accuracy check |

**Cost.** JSON has no such numbers, so the API gives them as strings. The row names add about 18 bytes a row to the job's report, whose limit is 1.5 MiB.

**What remains.** Results of earlier releases stay as they were stored. So does `model_encoding`, which is an argument of later jobs, and the output of an edited copy of a procedure.

**Tests.** `PooledRunTest.aFigureThatTheLibraryDoesNotHaveIsNoZero`, `PackedTablesTest`, and `test_a_figure_that_the_library_lacks_is_no_zero` in `test_console.py`.
