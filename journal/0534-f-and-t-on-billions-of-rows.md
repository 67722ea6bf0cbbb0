# F and t on billions of rows

Component: language. Status: current.

**Problem (W14).** `pf` was off by 2.7e-8 with 2.1 billion degrees of freedom, `qt` by 2.7e-4 near its median and without bound in its far tail, and a
tiny `df` was `INTERNAL`.

**Cause.** The library's incomplete beta function forms 1 - x and raises it to half the degrees of freedom. Its quantile of t squares its argument.

**Fix.** `VarianceRatio` computes both from the ratio itself, with a continued fraction that does not cancel, and finds quantiles by bisection.
Refusing large degrees of freedom would have refused the ordinary F test.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`, and closed forms in `test_builtins.py`.

**Cost.** Degrees of freedom below 0.01 are refused.
