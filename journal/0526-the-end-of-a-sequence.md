# The end of a sequence

Component: language. Status: current.

**Problem (W6).** `seq(0.1, 0.6, 0.1)` had five values, and a loop over it five turns.

**Cause.** We had copied half of SystemDS's rule for the length. It also adds one if the next value does not pass the end.

**Fix.** The whole rule. R's would also reach 0.3 in `seq(0, 0.3, 0.1)`, but a script must mean what it means in SystemDS, so the guide says so.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`, and `test_builtins.py` against SystemDS.

**Cost.** Nothing.
