# WA9: where_able dropped able lenders

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** For `psi` it left out two small lenders whose books had shifted, kept the one with a thin level, and gave 0 for 0.063. For a fit it dropped an able lender that had swapped places by size with the unable one.

**Causes.** It guessed the smallest lender, and took none back. And it matched `able`'s answers to lenders by their sizes in the catalog, while the job ordered them by another version's.

**Fix.** `siteRows` names its columns, so the answers carry names. For `psi`:

| Option | Verdict |
|---|---|
| Guess by size, and then take back | Still drops the two. Without them nobody finds a shift in the wide bin, so it passes, and neither can come back |
| Ask who could answer alone | The culprit could: its 20 renters are under 5% of its bin. It only keeps the others from dividing theirs |
| **Ask who cannot divide the pool's wide bins** | Chosen. `psi.dml` writes, on request, each lender's fewest bins within them, rounded to a power of two |

Those lenders go first. If there are none, the coarsest does, up to a third of the rows. Once the call is answered, each is taken back if it can be.

**Tests.** `test_only_the_lender_that_cannot_divide_a_bin_is_left_out` in `test_hidden_shifts.py`, and `test_the_lender_that_cannot_answer_is_found_on_the_version_that_answers` in `test_older_rows.py`.

**Cost.** A refused `psi` runs once more to ask, in place of two small jobs, and once for each lender that may come back.
