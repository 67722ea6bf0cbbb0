# RO8: calls were answered from older rows in silence

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** `means` gave 6,851 loans and no default, for 34,759 and 191, with no warning.

**Cause.** Only `as_of` told, and only to a reader who knew each lender's last date.

**Fix.** [9200](9200-a-site-says-that-it-has-newer-rows.md). Each call warns once, `larkspur run` prints a line, and the API's job has `newer_rows_at`.

**Tests.** `test_any_other_result_names_the_lenders_that_have_newer_rows` in `test_dated_segments.py`, and `test_the_command_names_the_lenders_that_have_newer_rows` in `test_older_rows.py`.

**Cost.** A program that turns warnings into errors now stops at such a result.
