# The position of an extreme

Component: language. Status: current.

**Problem (W12).** `rowIndexMax` and `rowIndexMin` picked a missing first column, and skipped any other.

**Cause.** The search began with the first cell as the best, and nothing beats NaN. The sites, the centre and the reference each had a copy.

**Fix.** One search, in `RowFold`, which skips missing cells. A row of nothing else gives 1, as in SystemDS.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`, and `test_builtins.py` at the sites.

**Cost.** Nothing. Until all sites are upgraded, the old ones give the old answer for their rows.
