# A try at prediction failed or stalled a good job (H23)

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**How it showed.** A descent on 2,100 columns failed with `LIMIT_EXCEEDED`, though it completed when stepped. Another job took 133 s in place of 2.

**Cause.** The survey's X'X travelled with the script's own gradient, and the site refused both. And the predicted run went on past the loop with made-up aggregates, on which a later loop never ended.

**Fix.** [Every loop is stepped](0551-every-loop-is-stepped.md), so there is no survey and no predicted run. That entry has the cost.

**Test.** `EveryIterateTest.aDescentAsksForNothingButItsGradient`.
