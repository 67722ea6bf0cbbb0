# A2: nothing corrects an outer loop's last turn

Component: accuracy. Status: current.

**Found by** the work of [2152](2152-A2-a-cap-in-a-later-loop.md), which left its test failing.

**How it showed.** An outer loop fed a solver's result back, and capped it in the rows. The cap was returned, though another engine may be under it.

**Cause.** Such a result never got its measured range, because the next turn corrects its drift. The last turn has no next one.

**Fix.** `LoopResults` keeps the last turn's result, which is widened like any other. Newton's method still completes.

**What remains.** An output that is kept from an earlier turn: `KeptIterateTest.soIsOneThatIsKeptFromAnEarlierTurnOfThatLoop` is expected to fail. Widening every turn had refused 3 of 8 Newton fits.

**Cost.** One matrix for each such result, in each run.

**Test.** `KeptIterateTest.soIsOneInTheRowsIfTheOuterLoopFeedsTheResultBack`.
