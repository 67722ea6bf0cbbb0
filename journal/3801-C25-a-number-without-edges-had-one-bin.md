# C25: Means by a number without edges were the whole cohort's

Component: library. Status: current.

**Found by** an independent model-run attempt to break the rule for groups that nearly coincide ([2812](2812-C22-a-quantile-without-one-lender.md)).

**How it showed.** A net income came after the gross one. `means` by it gave one bin and no word, and `woe` an information value of 0 with a warning. If the column had gaps there were two bins, and no warning at all.

**Cause.** The library merges bins until the sites allow them, and did not ask whether any edge was left.

**Fix.** `hasLostItsEdges` compares the intervals that may be counted with those in which another column may be summed. `means` and `woe` then raise `TooFewRows` and name the column. `information_values` gives NaN and warns, so that one column does not end a screening.
A fit warns, and leaves the column out or keeps its gaps, as before. To refuse it would end every scorecard on all columns. `means` also warns if anything else leaves it one bin.

**Tests.** `test_a_number_that_orders_the_rows_like_an_earlier_one_is_refused_by_name` and those after it, in `test_guards_refuse.py`.
`CoincidingGroupsTest` and `LibraryDifferencesTest` ran `means` by such columns, and now expect or allow this refusal.

**Cost.** A call that gave one bin now fails, also where the cause is a small segment or append.

## A column that merged the others' bins

An independent model-run test of the client found that three missing incomes left one row of `means(["bad", "income"], by="grade")`, in which the income was NaN even so.
The bins were merged until the gaps could be counted in each, which they never could. A column with a count that is too small in the whole cohort now has NaN, and binds no bins.
`test_a_column_whose_means_are_withheld_merges_no_bins` shows it.

## Two hints

- Three hints advised `impute=<a number>`, which sites that need approvals refuse. They now put `"fixed"` first, and say where a number is taken.
- `opened <= "2021-01-01"` was denied at a declared cut, while `<` passed. The denial is right: the two cohorts differ by one day's loans, of which there were under 50. Its hint and the manual now name the comparisons to use.

Other hints still advise an expression that such sites deny unless their owners list it: a negated score, a test as the label, `notna` in `where`, and a bounded logarithm.
The denial says what to ask for, and the manual now says so too. Those hints were not changed.
