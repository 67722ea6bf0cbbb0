# E21: `%%` gave no remainder

Component: language. Status: current.

**Found by** an independent model-run test of ordinary scripts against NumPy and exact arithmetic.

**How it showed.** A holdout by `(account * 2654435761) %% 100 < 20` took 5,419 of 6,000 loans, where NumPy takes 1,247, and 405 remainders were negative. `sum(balance %% 0.05)` was 139.56 for 171.31.
`(1 + rate) ^ term` was NaN for an interest-free loan with no term, and so dropped out of a sum.

**Cause.** The remainder was `x - floor(x / y) * y`, whose product rounds. Those steps are the same in every run of the check, so it saw nothing. The power was Java's, which departs from IEEE 754 at 1.
**The fuzzer's oracle had copied both,** so it could not find them.

**Fix.** From 2^52 on the remainder is exact. Below that it is the formula's, kept between zero and the divisor. For whole numbers that is always NumPy's. Python and both SQL dialects follow.

**What failed.** The first fix made `%%` and `%/%` exact everywhere, as in R and NumPy. Then `ltv // 0.1` changed in 2,308 of 9,000 rows of a test, since the double 0.9 is under nine times the double 0.1.
The Python manual promises `floor(a / b)`, saved models rest on it, and it is what a lender means. So that fix was taken back. Its range of a remainder had also been unsound for an infinite divisor, which `RangeSoundnessTest` caught.

The power was made 1 too, and that was taken back as well. SystemDS gives NaN, `test_builtins.py` holds the engine to that, and a missing term that gives a missing value hides nothing. The manual now says so.

**What remains.** With a fractional divisor, a value on a multiple leaves 0 or nearly the divisor, as its quotient rounds. So `sum(balance %% 0.05)` is still SystemDS's and not NumPy's. Neither is the decimal answer. The manual gives the definition, and the oracle has the same one.

**Cost.** None was measured.

**Tests.** Three lines of `central.dml`, and three derived columns in `test_sql.py`.
