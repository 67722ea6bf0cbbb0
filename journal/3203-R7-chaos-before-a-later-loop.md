# R7: a later loop hid the chaos of an earlier one

Component: accuracy. Status: current.

**Found by** the work of [2154](2154-R7-ties-under-the-narrowed-rule.md), which left its test failing.

**How it showed.** A chaotic value was driven to 1 or -1 by a second loop. One end is 500 times as likely, so all the runs agreed.

**Cause.** The start of a later loop never got its measured range. [Giving it that](2152-A2-a-cap-in-a-later-loop.md) had refused `B = cos(B)`, which has one end. But that was the fault of the cosine's range, which was -1 to 1 for any wide operand, and so never shrank.

**Fix.** The sine and cosine of a wide range are tight. A later loop's start gets its measured range if that is over half its size. A warm start with some digits is left alone.

**What remains.** Chaos that settles within its own loop leaves no result to measure: `UnfollowedTiesTest.soIsOneThatTheSameLoopSettles` is expected to fail.

**Cost.** Chaos is refused if a later loop contracts it in a way that ranges cannot follow, as Newton's method does.

**Test.** `UnfollowedTiesTest.aResultThatChaosNearlyAlwaysPicksIsRefused`.
