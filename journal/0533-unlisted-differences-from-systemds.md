# Unlisted differences from SystemDS

Component: language. Status: current.

**Problem (W13).** Holes in the mask of `upper.tri`; indices and sizes rounded up from just below a whole number; a `for` from a fraction; a weighted
variance with a total below 2; one column of counts for a wide target; `eigen` of a matrix 9e-9 from symmetric; whole numbers beyond 2^53. Also, `run
--pooled` gave an empty cohort a row, and `svd(t(X))` other signs.

**Cause.** The fuzzers draw none of these, and nothing compared each built-in with SystemDS.

**Fix.** The first five follow SystemDS. A perturbed run of `eigen` or `cholesky` reads one triangle, so the accuracy check sees the asymmetry that
was removed. A whole literal or argument that a double cannot hold is refused. A pooled run marks which matrices are borrowers' rows (W19). `table` and `aggregate` now find their sizes despite missing codes.
The differences that remain are in the guide.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`, `ExecutionTest`, and `test_builtins.py`, which runs every function of the guide in Larkspur
and in SystemDS or against a formula.

**Cost.** A nearly symmetric matrix whose asymmetry matters is now `NUMERICALLY_UNSTABLE`.
