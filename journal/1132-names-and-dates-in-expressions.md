# Names and dates that an expression misread

Component: library. Status: current.

Of the class of W4 and W17.

**Showed.** `Nº + 0` gave the mean of the column `No`. `x > 0 and acct#2 > 6` was the filter `x > 0 and acct`. `opened >= 2020-12-31` and
`opened >= 2020` passed every row. The filter that a hint suggested did not parse if the name had a backtick.

**Cause.** Python's parser normalizes names and drops comments. A date without quotes is a subtraction, and its result was taken for days since 1970.

**Fix.** A name that Python would change is quoted first. A `#` outside quotes is an error. So is a date column that is compared with a bare year, or
with what looks like a date. Hints spell such a name as `col(...)`.

**Tests.** In `test_odd_calls.py`, from `test_a_name_in_an_expression_is_the_column_of_just_that_name` to
`test_a_date_without_quotes_is_not_taken_for_a_number_of_days`.

**Cost.** The days 1900 to 2099, which lie in 1975, must be given as dates.
