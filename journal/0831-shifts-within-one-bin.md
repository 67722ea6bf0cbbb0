# The stability index of a shift within one bin

Component: library. Status: current.

A sibling of bug W8.

**Showed.** One product took another's place in three tenths of the rows, and `psi` was 0.0001, with no warning.

**Cause.** A few stray rows made each level rare in one cohort, so both were pooled, and the bound on a hidden shift looked only at intervals. It also
missed a shift within an interval that [a few rows keep whole](0830-bins-that-a-few-rows-keep-whole.md).

**Fix.** For a bin with a tenth of both cohorts, each lender's own counts bound the index from below. As before, the call raises `TooFewRows` with that
bound if it is over 0.1 and twice what the bins show. A model's `psi` asks the same about its predictions. Two levels'
predictions may be neighbours with no edge to count at, so the bound also uses the interval in which a lender's probes place all but a few of a bin's rows.

**Test.** `test_stability_is_not_zero_for_a_shift_that_a_few_rows_keep_within_one_bin` and
`test_a_models_stability_shows_a_shift_that_a_few_rows_keep_within_one_bin`, in `test_rough_data.py`.

**Cost.** For such a bin, two or more small jobs for each lender and cohort.
