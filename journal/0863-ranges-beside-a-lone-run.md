# An aggregate's range was too narrow beside a lone perturbed run (R7)

Component: accuracy. Status: current.

**How it showed.** After a long loop, `d = mean(x * (y - X %*% b))` of a least-squares fit was given to `1 / d` and a clamp. The result was returned on 43 of 300 tables, though `d` is only rounding.

**Cause.** An aggregate's range is measured by the perturbed runs. On 39 of those tables the run had its answer before the script had asked, so it was compared with nothing and `d` passed for exact.
On three its errors nearly cancelled.

**Fix.** An early answer waits for the script's own (`AggregateHistory`). A cell with under five digits, which only one or two runs have measured, gets a range 32 times as wide.

**Test.** `LoneRunRangesTest`.

**Cost.** Early answers take up to 8 MiB.

**What remains.** On one table `d` was read from X'X, and was exactly zero in both runs. `theRunsErrorsMayCancelExactly` is expected to fail. `Bilinear` could disturb such a zero by the size of its terms,
but must then tell it from the true zeros between two levels of one column. That has not been tried.

Of 4,500 short scripts on ties that were run afterwards, none was wrong, but three were returned although rounding decides them. One is `(-2) ^ (2 + d)` of this same `d`: it gave 6, as exact
arithmetic does, where NumPy has NaN. [`1071`](1071-a-product-that-cancelled-alike-in-two-runs.md) traces that one, and mends both it and the exact zero.
