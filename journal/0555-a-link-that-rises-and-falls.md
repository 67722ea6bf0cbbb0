# A link that rises and falls was predicted (R5)

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**How it showed.** A descent on the link `z - 2.2 * sigmoid(2 * (z - 5))` was predicted in one job in ten, and about one in a hundred had coefficients up to 6e-9 off.

**Cause.** The bound on the growth of errors needs a monotone link. That was confirmed at six points of an early, rough path, which missed the stretch where the link falls.

**Fix.** [Every loop is stepped](0551-every-loop-is-stepped.md), which also has the cost.

**Test.** `EveryIterateTest.aLinkThatRisesAndFallsIsEvaluatedThroughout`. The wrong answer was rare, so what fails at `0783a52b` is the requirement that the loop is not surveyed for a surrogate.
