# X17: A ridge with and without a clip gave the few events beyond it

Component: disclosure. Status: current.

**Found by:** an earlier model-run test. It was a known issue.

**How it showed.** Two ridges of an undeclared flag on an amount, one with `winsorize`, differed by the excess of the one default beyond the clip.

**Cause.** A clip was no test, so the rows beyond it were counted only for a declared outcome.

**Fix.** As for [LK7](9306-LK7-a-spline-gives-one-default.md): the sides of a clip are classes under [the rule of cells](9300-one-rule-for-cells.md).

**Test.** "beyond a clip" in [`test_cells.py`](../verification/tests/privacy/test_cells.py), which fails on `54989138`. The test in `test_library_answers.py` has lost its mark.

**Cost.** Most clips at 1% or 2% fail at a small lender, and the library drops them with a warning. Logarithms are unaffected.
