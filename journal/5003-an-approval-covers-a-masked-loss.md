# An approval covers the path of a masked loss

Component: disclosure. Status: current.

**The problem** is in [1945](1945-an-approval-misses-a-weighted-loss.md): a descent that records `sum(loss * inside)` asks for its path over all rows, with the mask as a weight, and its approval did not hold that.
Four of the burst's 80 descents were stepped, and set its p99 under approvals at 138 s, against 34 s.

**The fix** is that entry's first option. `PossiblePaths` pairs each rehearsed gradient with the latest loss, in either order, and lists the questions of both together.

**What that entry left to examine:** whether a path over more rows tells of those outside the cohort. Their weight is zero, so they are in no released sum. The one thing that they decide
is the bare refusal for a score beyond the limit. The approved script tells the same when it is stepped: its coefficients are open, and its loss is NaN if any row's score overflows.
The weight itself is bound, so another mask, or none, is still not admitted. `ApprovalTest` asserts all three.

**What it gains alone.** On one lender of the tape under approvals, three such jobs ran ahead in 12 to 15 round trips. Stepped, each takes over 300.
An approval that was drafted before goes on working, and its job is stepped.
