# Failures that wait for a use

Component: language. Status: current.

**Problem (P4).** Against the guide, an unused value could fail a job, `ifRefused` did not catch `table`, `aggregate` or `svd`, a 1 x 1 matrix did not
fill a matrix, and a `read` beyond a wrong guess made `fold` unclear.

**Cause.** A node with known inputs threw at once, any live variable's failure was the script's, and built-ins registered their checks as effects of
the run.

**Fix.** A node keeps its failure until it is used. A check is an input of its result; a value at the sites carries it to its aggregates, which are
still asked in the same round trip. `CertainUses` finds the variables that are sure to reach an output, so that their refusal still ends a job before
a long loop runs on. Reads are taken back with the other effects.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`, and `ExecutionTest`.

**Cost.** A job whose failed value is used only in a branch or through a function fails at that use, which may be later than before.
