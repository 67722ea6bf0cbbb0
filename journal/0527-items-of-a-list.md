# Items of a list

Component: language. Status: current.

**Problem (W7).** `names[j] == "c3"` was never true, and `X[, names[2]:names[4]]` and `L["a":"c"]` lost their ends.

**Cause.** Indexing a list gives a list, and that was compared by its printed form, which ends in a line break. Two branches of indexing never looked
at the end of a range.

**Fix.** Operators, indices and string parameters take the item out of a list of one, and refuse other lists. Names of items go through the same code
as positions. `L[1:2] = list(7, 8)` assigns item by item.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`.

**Cost.** Nothing.
