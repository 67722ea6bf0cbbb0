# Three faults of the estimators

Component: library. Status: current.

Found by a tester of the clients and the import.

| How it showed | Cause | Fix | Test, in `test_odd_calls.py` |
|---|---|---|---|
| `rent` with a no-break space after it was a level of its own at the sites, and `rent` at home. The same rows had a mean prediction of 0.43 and of 0.48 | Python strips four more characters than Java | The client strips what the sites do | `test_a_no_break_space_tells_levels_apart_at_home_as_at_the_sites` |
| A column that varies only in its last digits got a coefficient of 0 if it had gaps | [1232](1232-columns-taken-for-constant.md) refused only complete columns, for fear of the fill's rounding, which is under half the limit | It is refused with gaps too | `test_a_column_that_varies_is_not_taken_for_a_constant` |
| `Ridge(alpha=0)` with a constant column failed as singular | Only the penalty held that coefficient in `ridge.dml` | Such a fit uses `glm.dml`, so `ridge.dml` and its approvals stay as they are | `test_least_squares_gives_a_constant_column_no_weight` |

**Cost.** That one kind of fit makes the passes of a GLM.
