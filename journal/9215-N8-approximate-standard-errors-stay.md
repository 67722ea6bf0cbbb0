# N8: approximate standard errors still have no bound

Component: library. Status: record.

[1441](1441-no-standard-error-without-a-bound.md) shows that none can be had without the withheld cells. The one fix left is NaN, which 1441 chose and [6602](6602-newton-with-withheld-blocks.md) took back.

It was not made again. It would take `std_error`, `z` and `p_value` from every fit in which some lender has a rare pair of levels. Today those are marked `approximate`, are NaN where the fit's own steps contradict them, and are within 2% or 3% in three tests. No new case of a large error was looked for.

`test_a_standard_error_is_exact_or_nan`, in `test_hard_fits.py`, is marked as expected to fail.
