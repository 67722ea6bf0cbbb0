# A label that is a condition made non-events of rows without an outcome

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library, which saw it once.

**How it showed.** One lender's 5,000 rows with no outcome entered a logit on `Status == "bad"` as good loans. The plain column is refused as a label.

**Cause.** A comparison is false of a missing cell, so the label's check for gaps found none.

**Fix.** The client passes `label_gaps`, with `is.nan` of each column that the label tests, and the check probes those. A column that the label puts under `isna`, `notna` or `fillna` is taken as provided for.
Making the label itself missing, by adding `0 * Status`, would be a derived column that the library's policy denies.

**Cost.** A round trip for each such column. A label such as `days_late > 90`, whose gaps mean "never late", must now say `notna(days_late) and days_late > 90`. A procedure that is called by hand makes the check only if it is given the argument.

**Test.** `test_a_condition_makes_no_non_event_of_a_row_without_an_outcome`.
