# C41: A withheld figure is shown as 0

**Found by:** an independent model-run test of the clients. It stays open.

**How it showed.** `larkspur run library:describe` printed `max 0.00000`, and the console a count and a mean of 0 for a column with a few gaps.

**Cause.** An output holds only finite numbers. So `packed` in `tables.dml` writes 0 for the others, and a second table beneath that says which they are. Only the Python client unpacks them.

**Why it is not mended.** Nothing marks an output as packed, and a table's shape does not tell: `ridge_cg`'s `beta` may end in zeros too. No code was tried. These were weighed:

| Option | Against |
|---|---|
| A list of the packed outputs in the command and in the console | Two more copies of what the scripts know, and the API's other clients stay wrong |
| A mark on the output | It changes the stored report and the API, and each client still unpacks |
| Let the library write NaN | The right cure. It changes the accuracy check, the API's JSON, models and stored results, which was too much to test in the time |

The manual now gives the format.

**Test.** `PooledRunTest.aFigureThatTheLibraryDoesNotHaveIsNoZero`, which is expected to fail.
