# The stability index of cohorts that hardly overlap

Component: library. Status: current.

Bug W8.

**Showed.** Incomes that differed twelvefold had a `psi` of 0. So did any cohort too small to divide.

**Cause.** Only edges that both cohorts' partitions had were kept. Neither has an edge where it has no rows, so the largest shifts left one bin.

**Fix.** An edge of one cohort is also kept where a probe finds none of the other's rows on a side that holds a tenth of the first. That releases no
new count, and the index is then infinite. Where a few stray rows forbid this, the two partitions still bound the index from below, and if that is
over 0.1 and twice what the bins show, the call raises `TooFewRows` with the bound. It does so too if only one bin is left, and it warns if one bin of
several values holds two thirds of both cohorts.

**Test.** `test_stability_shows_a_shift_of_any_size` and `test_stability_is_not_zero_for_want_of_bins`, in `test_rough_data.py`.

**Cost.** Up to two more jobs for each large bin. Cohorts too small to divide now get an error.
