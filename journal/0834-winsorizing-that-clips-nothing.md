# Winsorizing that clips nothing

Component: library. Status: current.

A sibling of bug W9.

**Showed.** On a cohort of 225 rows, `winsorize=0.1` gave the same coefficients as no winsorizing, and said nothing.

**Cause.** A column is clipped only at an edge that every site will count. Where there was none near the share, that end was left as it was.

**Fix.** The fit warns, naming the column, the end and what to pass instead. It still cannot clip there, since that would give away the sum of a few rows.
A flag, and an end whose bin holds one value, have nothing to clip and draw no warning.

**Test.** `test_winsorizing_a_cohort_that_cannot_be_divided_is_not_silently_left_out` and the next, in `test_rough_data.py`.

**Cost.** One more probe for a column with an unclipped end.
