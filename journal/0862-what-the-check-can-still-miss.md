# What the accuracy check can still miss, and why (R7)

Component: accuracy. Status: current.

Each has a script in `KnownRoundingMissesTest`, which is expected to fail.

| Miss | Why it stays |
|---|---|
| An unlucky draw, or an engine that errs far more than a draw | Only a bound ends it. The bound of a sum of n terms is n last places, which at two million rows is half the tolerance before the script does anything. A prototype that refused whenever a range of at most 512 places was over 1e-9 refused 7 of 54 ordinary jobs |
| Chaos that nearly always picks one result | No number of runs shows that a rare result cannot come. Only refusing every script whose runs part would, and that [refuses a chaotic start that has one place to settle](0558-chaos-late-in-a-long-loop.md) |
| A branch on a value that its loop carries | A test for convergence or a line search ends close by design. With the ranges that a loop carries, each such turn would be undecided, and would run the whole script again along its other arm. The perturbed runs decide close calls each way instead. Not tried |
| A tie in the rows that only a late turn has | Every turn of every loop with `abs`, `max` or a comparison would need a pass with ranges, which is not vectorized. And a bisection, or a fit by absolute errors, ends on such a tie by design. A tie that the script's structure makes is in the early turns too, and is found there |
| A whole product of columns that is magnified | The right side of a fit to whole columns is such a product, and every ill-conditioned fit magnifies it. Each would need a slow pass to learn that it is exact. Not tried. A plain sum is checked |
| Beyond the limits, or a recipe that a site's approvals do not admit with ranges | The job could only be refused, for its size or for a policy, though nothing suggests that it is unstable. The perturbed runs still judge it |
| A small cell of a large output | The promise is of a result's relative error. Judged cell by cell, every table with a cell that should be zero would be refused, such as the covariances of principal components |
| Printed text | It is not a result. Printing is how a script reports a residual that should be zero, which a refusal tells its author to do |
