# Balanced signs hide a level (R10)

Component: accuracy. Status: current.

**How it showed.** With as many signs of 1 as of -1, a lender's time stamp and a partner's delay, `sum(signs * (stamp + delay))` was off by 1e-5.

**Cause.** The script rounds each row at the stamp's size. A table models that by the other side's sum and norm. Here the sum is exactly 0, and a table of two
different atoms has no norms.

**Fix.** A column that adds up to exactly zero, and that the table shows not to be all zeros, is taken to have the norm of signs. A whole result is left alone.

**Test.** `ReorderedArithmeticTest.theRoundingOfALargeTermIsNotLeftOut`.

**Cost.** Such scripts are refused. So may be one whose balanced column is far smaller than 1.

**What remains.** A balanced term that is itself huge, as in `sum(a + z)`. Only its squares would tell its size, and the script has not asked the gate for those.
