# C40: A missing flag was true in a formula, and a missing outcome was good

Component: library. Status: current.

**Found by:** an independent model-run test of the clients, which gave the same words to the Python client and to the command.

**How it showed.** With 30% gaps in a flag, `library:count where=secured` gave 3,483 rows for 1,599, and `ridge_cg` gave 3.152 for 0.975.
`logistic_descent` with `label=status == "bad"` fitted a bad rate of 0.345 for 0.492. The Python client was right.

**Cause.** DML takes a missing cell for true, and a comparison is false of it. Both cures lay in the Python client, which wrapped each flag in `abs(x) > 0`
and passed [`label_gaps`](2251-a-condition-makes-non-events-of-gaps.md). No other client had them.

**Fix.** `Gaps` rewrites a formula as it is read, so the coordinator and the site see the same recipe. It wraps a flag only under an even number of `!`.
Under an odd number, "true" already makes the whole condition false, so that gives SQL's rows without De Morgan's laws. What Python sends is not changed by it.
`Signature` derives `label_gaps` from the label, and Python no longer passes it. `ridge_cg` and `logistic_descent` now declare it.
Python keeps its own wrapping, which its plain DML, its SQL and its scoring of one's own rows need.

**What failed.** The two short procedures first shared the others' probe. A site denies that without `uses comparisons`, which would widen what it admits of them. So they sum the gaps.
With 1 to 49 gaps the gate refuses that sum, and the error is its refusal.

**Cost.** One more sum in those two, only if the label is a condition. `xor`, which the manual never listed, is refused in a formula, since a flag under it is both negated and not.

**Tests.** `GapsTest`, and in `test_procedures.py` `test_a_row_without_the_flag_is_in_neither_cohort` and `test_a_label_makes_no_non_event_of_a_row_without_an_outcome`.
