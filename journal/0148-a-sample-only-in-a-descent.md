# The smallest sites stand in only in a descent

Component: accuracy. Status: superseded by [0210](0210-no-sample-of-sites.md).

*Superseded by [0210](0210-no-sample-of-sites.md): the perturbed run is evaluated at every site.*

**Problem.** `0098` left a blind spot, with no script. `HiddenModeTest` has them now. Two columns are equal at the small lenders. At
the largest they differ, but each row has its mirror image, so the two coefficients stay equal but for rounding. That rounding
grows steadily there, under the loop's own progress. One unit in the last place of the start moves the pooled answer by over 1e-9.
These were returned at `191dab0`:

| The loop | Why the error grows |
|---|---|
| logistic descent, with stored weights that are negative at one lender | the loss is not convex |
| a residual that is not monotone in the score | the same |
| a step through a matrix that swaps the cells, or that takes off their mean | the centre climbs in one direction |

**Options.** Only the last was built.
- *Look harder at the script's own aggregates.* A steady growth of 1e-9 is smoother than the progress above it. No order of
  differences tells them apart.
- *Ask all sites now and then, and scale that up.* The twin's deviation is at the level of rounding, so that scales up noise.
- *Search for the worst direction by power iteration.* By a rough count it needs 8 passes, and sees one moment of the loop.
- *Use the sample only where such a mode cannot exist.* **Chosen.**

**The argument.** Let the aggregate be `t(X) %*% r`, where each row's r rises with its own `X %*% b`. Its Jacobian is X'DX with D not
negative, at every site and whatever the data. Let the centre move each coefficient against its own cell. Then a site that the
twin does not see can only add curvature, and curvature pulls an error back. Too much of it overshoots, and that swings, which
`Trail` sees.

**Design.** `Descent` checks both halves, and any other loop has its twin at every site.
- `Gradient` finds the form. `SlopeTrial` tries r on made-up rows, so no spelling of the sigmoid is special. If r is monotone only for
  stored weights that are not negative, the sites confirm that as a `Bound`, from their ranges.
- Two probes run the script on the script's own replies, with a random push on each cell of the gradient. They ask the sites nothing.
  Each coefficient must give way in proportion to its own cell's push in both probes, which no mixing of cells does. It must not take
  that back, and must not give way faster and faster (`Push`). If that fails after the sample was used, the script starts again.
- A single number of the same score, such as the loss, may use the sample too.

**Measured.** The scripts are refused. In the burst on 200,000 rows, all 80 logistic jobs kept their sample: the largest lender answered
301 to 305 gradients for each job's 300 iterations, and no job started again. `Descent` took about 8 s of the leader's CPU, by thread clocks put in
for that one run on a crowded machine. The lenders took 605 s. Its cost does not grow with the rows, and the stand-in has ten times as many.

**The price.** A loop that scans and is no such descent now pays for a full twin: L-BFGS, k-means, softmax, a preconditioned step, and
conjugate gradient when it is not answered from X'X at the centre. `0053` measured the full twin at 1.27 times the sampled one's wait.

**Wrong guesses.**
- *That a loop's residual keeps its form.* The planner folds the minus of `exp(-score)` into a carried score from the second
  iteration on. Eight of 48 logistic jobs lost their sample until the slope was found anew for each form.
- *That any single sum could share the trust.* A second loop, of two `mean`s, then passed on the same data. It is a test now.

**Left.** The slope is tried at 141 scores and seven stored values, and is not proven. A residual with a dip between those points
would pass. So would a second iteration that is driven only by single sums of the descent's own score. Either also needs data on an
unstable balance that is exact to seven digits. Neither was written. `force` with `twin=full` has no sample.
