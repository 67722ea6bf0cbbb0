# C12: The search for bins ended at about the eighth digit

Component: library. Status: superseded by [6500](6500-the-library-reads-certified-bins.md).

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** Ten long branch numbers got two bins, and an information value of 0.000009 for 0.53.

**Cause.** A bin could be divided eight times, and a division that only narrowed the search counted too.

**Fix.** The count is gone. The search ends where a bin's width is under 1e-11 of its values, but goes on to single units among whole numbers. Further down, a heap such as the ratio 1/3 could be split by rounding alone.
Edges still end at 1e15, and a warning names a column with many values beyond.

**Cost.** A large heap on a value that is not round, such as a tied score, is followed for about four more digits, with two or three round trips for each.

**Tests.** `test_values_that_differ_in_their_last_digits_have_bins_of_their_own` and `test_the_search_for_bins_says_where_it_ends`.
