# A pending height of one (W10)

Component: language. Status: current.

**How it showed.** `X + matrix(2, k, 1)` failed if `k` was 1 and had not arrived. So did `ifelse(k == 1, X, table(...))` with a bad code on the unused side.

**Cause.** A constant matrix had to have exactly the other operand's height. And a choice between rows inherited the checks of both sides.

**Fix.** The check also allows a height of 1, and two constant matrices take the height that they have in common. A check that only one side rests on binds only if the test picks that side.

**Test.** `PendingSizesTest`.

**Cost.** Nothing.
