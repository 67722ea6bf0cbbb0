# Iterates that were not sampled got made-up values (R3)

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**How it showed.** A loop recorded a share that dips for five of its 600 iterations. The result had no dip, was off by 4%, and vouched for 2e-14.

**Cause.** The check sampled about six iterates, chosen by the gradient's rows and scale. They say nothing of another cohort or a sharper link.

**Fix.** [Every loop is stepped](0551-every-loop-is-stepped.md), which also has the cost.

**Test.** `EveryIterateTest.aBandThatFewIteratesCrossIsRecorded`. On its few rows `0783a52b` gets the right values, and fails the requirement that the loop is not surveyed for a surrogate.
