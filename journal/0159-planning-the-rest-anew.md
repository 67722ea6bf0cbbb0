# The rest of a script is planned anew when a size is known

Component: planner. Status: superseded in part by [0220](0220-the-plan-is-a-graph.md).

*Superseded in part by [0220](0220-the-plan-is-a-graph.md): this is now one case of `Replanner`.*

**Problem.** A rehearsal knows no aggregate, so it takes a size or a `for` loop's count that rests on the data as 1 (`0051`). The loop then ran
on a plan for one iteration. The only remedy was to build X'X at the centre once the passes had cost as much. That may take twice the best
time. It never kept X'X at the sites, and never fused a carried score away. We saw it by reading, and six of the seven cases of
`RevisedPlansTest` fail without this change.

**Options.**
- Guess a larger count. That only moves the mistake to the short loops. Not built.
- Fork the running machine into a rehearsal. It is exact and costs no replay. But every live value belongs to one run's graph, and would have
  to be copied into another with its pending questions. Not built.
- Rehearse again from the first line, with the answers that the run has had. **Chosen** (`Revisions`, `Script.rehearseRest`). A script is a
  pure function of its answers, so the rehearsal gets to where the run is, and asks only for what is still to come.

**When.** Each value knows the last round trip that it rests on. A number that rests on one, and is then used as a size, an index or a bound, marks its
line (`Sizes`). So does a loop's test that rests on the data but has had no news since the last iteration, such as `i < k`. A test of convergence has news each
time, and marks nothing. Each line causes one revision, and a job has at most eight.

**It costs other jobs nothing.** Answers are noted only if the first rehearsal met such a line before some aggregate, and only up to 4,096 of them and 8 MB.
None of the burst's 200 scripts does. A twin changes plans at the same line as its script, so they still share round trips.

**Measured** as pair 24 of `0161`: 25 iterations whose count comes from `nrow`, on a 10 Mbit/s link. The plan that was chosen in the run took 1.01 times the best.
There is no timing from before, since no alternative could then be forced on that loop without a warning.

**Left.**
- A `while` loop's first iteration is asked for on a guess, in the very trip that brings its count (`0011`). If that count is 2, X'X may have been ordered by then.
- A loop that ends on convergence is still guessed at 50 iterations, and an `if` at its first arm. `Overruns` covers those as before.
- After 64 answers a revision no longer changes what becomes of carried values, since their whole recipes would have to travel in one step.
