# Values that have not arrived

Component: language. Status: current.

**Problem (W10).** An idle `if` changed the result of a later `ifelse`, `seq(1, k)` or `max` of a constant matrix.

**Cause.** Each had a second implementation for an operand that was still pending, with other rules.

**Fix.** `ifelse` waits for a scalar test unless choosing cell by cell gives the same. `Positions` keeps the end as it was given, and counts down to
one below 1. Reductions of a constant matrix allow for a height of 0. A range of sites' rows waits for its bounds, and an infinite size is refused.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`.

**Cost.** One round trip more for a pending `ifelse` between unlike matrices, or a range of rows with a pending end.
