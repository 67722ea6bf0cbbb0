# C13: A date compared with 20220101 selected the wrong cohort

Component: library. Status: current.

**Found by:** an independent model-run test of the clients.

**How it showed.** `where="opened < 20220101"` counted 4,000 rows for 1,996, in Python and in a library formula. A script with the same test is refused.

**Cause.** A date is a number of days. Formulas had no check, and the client's knew years but not eight digits.

**Fix.** `Namespace` refuses a date beside a number of eight digits, and a comparison of one with a year or with a month such as 202201. It looks through `fillna`, `min` and `max`. The client refuses the same comparisons before any job.
The client sends dates as days, and 1 June 1975 is day 1977. So it now puts in quotes a date whose days look like a year.

That first fix missed `opened + 365 < 20220101`, as an independent model-run test of it showed. In a script, `ifelse(is.na(b), 0, b)` and `cbind(b, a)` passed too. All three places forgot that a value was a date at the first operation on it.
They now share one rule: a date that is filled, clipped or moved by some days is a date, and the difference of two is a number. So a moved date can also be compared with one in quotes.
A table with a date among other columns is refused only beside a single number that spells a date, since `min(X, 2e7)` is an ordinary cap.

**Cost.** A formula cannot compare a date with those numbers of days, even as `opened - 18262 > 2000`. The mean of two dates is still a plain number.

**Tests.** The first three of `test_misread_arguments.py`, and `TextLevelsTest`.
