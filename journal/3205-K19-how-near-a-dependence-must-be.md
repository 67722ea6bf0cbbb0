# K19: how near a dependence must be to count as exact

Component: library. Status: superseded by [5500](5500-K19-only-whole-number-relations-are-exact.md).

**Found by** the work of [2719](2719-K19-the-clients-statistics-stood-in-for-others.md), which left its test failing.

**How it showed.** Three shares were saved with ten decimals. On 8,000 rows a penalized logit was 7e-10 from Newton's method on the pooled rows, under an estimate of 2e-14. The error grows with the rows and with `C`.

**Cause.** One limit, 1e-9, had to leave room for the worst rounding of any exact total.

**Fix.** The limit follows each row's rounding. It starts at 1e-11, and grows with the cell, the columns' distance from zero and the other columns' variance inflation. It is never above the earlier one. Fourteen fits on exact totals, skewed, collinear or far from zero, end as they did: thirteen complete, and a logit on columns near 202,000 is refused.

**What remains.** A dependence that holds to eleven digits: `test_nor_is_one_that_is_off_in_its_twelfth` is expected to fail. Some limit must stay, since an exact total of decimals is off in its sixteenth digit.

**Cost.** One more central inverse, in a fit with dependent columns.

**Test.** `test_shares_that_were_saved_with_ten_decimals_do_not_quite_add_up` and `test_nor_is_one_that_is_off_in_its_tenth_digit`.
