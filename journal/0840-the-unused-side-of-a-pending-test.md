# The unused side of a test that has not arrived

Component: language. Status: current.

**Problem (W10).** `ifelse(k > 0, A, B)` failed with `B` if `k` was still on its way, and gave `A` if it had arrived. Inside `ifRefused` that was a wrong answer: the
fallback in place of `A`. `&` and `|` did the same.

**Cause.** A known test drops the other operand. A pending one made a node of both, which failed with either.

**Fix.** `Decisions` puts a further node after that one, which on a failure takes the side that the test picks. Waiting for the test was simpler, but a rehearsal would then
guess one side, and an approval would not cover the other.

**Test.** `UnusedOperandsTest`.

**Cost.** One node more for each such operation, and no round trip.

**What remains.** These end in a named error, and only while a size or a test is pending: a constant matrix whose height turns out to be 1 is not repeated to fit
another operand, and the check of `table`'s codes still binds a row value on the unused side. [0871](0871-a-pending-height-of-one.md) mends both.
