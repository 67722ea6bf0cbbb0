# E21: `%%` gave no remainder, and `1 ^ NaN` no value

**Found by** an independent model-run test of ordinary scripts against NumPy and exact arithmetic.

**How it showed.** A holdout by `(account * 2654435761) %% 100 < 20` took 5,419 of 6,000 loans, where NumPy takes 1,247, and 405 remainders were negative. `sum(balance %% 0.05)` was 139.56 for 171.31.
`(1 + rate) ^ term` was NaN for an interest-free loan with no term, and so dropped out of a sum.

**Cause.** The remainder was `x - floor(x / y) * y`, whose product rounds. Those steps are the same in every run of the check, so it saw nothing. The power was Java's, which departs from IEEE 754 at 1.
**The fuzzer's oracle had copied both,** so it could not find them.

**Fix.** `%%` is exact, and `%/%` is the quotient that goes with it, as in R and NumPy. Python's `%` and `//` and both SQL dialects follow, and the oracle now calls NumPy's own. The client's imitation of Java's power is deleted.

**Set aside.** Keeping `floor(x / y)` for the quotient alone: `1 %/% 0.1` would be 10 with a remainder of 0.1.

**What failed.** The first range of a remainder was unsound for an infinite divisor. `RangeSoundnessTest` caught it.

**Cost.** Results change at the multiples of a fractional divisor, and differ there from SystemDS's. A remainder in the rows is slower, by an amount that was not timed.

**Tests.** Four lines of `central.dml`, and three derived columns in `test_sql.py`.
