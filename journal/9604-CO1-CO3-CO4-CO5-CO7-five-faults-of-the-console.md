# CO1, CO3, CO4, CO5, CO7: Five faults of the console

Component: operations. Status: current.

**Found by** an independent model-run test in Chromium. The tests are in `test_console.py`.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| CO1 | No page showed a date, or that a job had left a site out | `as_of` and `without` were never read | A job shows both, and the sites with newer rows. A dataset shows its dates | `test_a_result_and_a_dataset_show_their_dates` |
| CO3 | "All jobs" stopped at the oldest 200 | A fixed limit | A button doubles it, up to the API's 10,000 | `test_an_operator_can_reach_more_than_200_jobs` |
| CO4 | A mean was labelled "(not finite)" | One row without names of columns took those of the rows | The names follow the vector's direction | `test_one_row_is_not_labelled_with_the_names_of_rows` |
| CO5 | The list stopped without a word under the pointer, and moved under the focus | Only the pointer was looked at | Both hold it, and it says so | `test_the_list_is_held_still_under_the_focus_and_says_so` |
| CO7 | After a lost reply, Cancel said "That was not done" | No answer was taken for a refusal | It says "may not have been done" | `test_a_control_that_fails_says_so_and_shows_what_holds`, which asserted the old words |

**Cost.** An operator who has asked for more jobs fetches that many each second.

CO2, CO6, CO8 and CO9 stay open, with marked tests.
