# K13: a bound leaves out the digits that all engines lose

Component: accuracy. Status: current.

**Found by** seed 30700 of the fuzzer's `textbook` family ([1852](1852-what-a-held-out-loss-is-bounded-against.md)). It is still open.

**How it shows.** `mean(log(1 - p))` at scores of 24 is 2.9e-9 from exact arithmetic, under a bound of 5e-10. The seed's result is 7e-13 from NumPy on the stored rows. So the answer is right by the narrowed rule, and only the estimate is too low.

**Cause.** Ranges hold the doubles that engines may have, and not the real number. Every engine rounds `p` alike.

**Tried.** Giving up the proof and stepping the loop, which is what wider ranges at the sites would bring about. The value is the same, and its estimate is 3e-14. Only a refusal would make the estimate true, and it would refuse an answer on which all engines agree.

**Test.** `ProvenLoopTrapsTest.aLossAtLargeScoresIsWithinItsBoundOfExactArithmetic` is expected to fail.
