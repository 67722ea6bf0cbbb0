# The planner rehearses the script

Component: planner. Status: current.

**Problem.** A plan depends on how often each aggregate runs, and on which aggregates can share an X'X. Scripts hide
both behind variables, functions, loops and `Xt = t(X)`. `0006` suggests dynamic programming over a static graph.

**Options.**
- Compile the script to a static graph with loop regions. It needs inlining, loop-carried variables and a second
  shape checker, and shapes that depend on the data still defeat it. Not built.
- Decide each aggregate as it comes, and build X'X once the passes have cost as much. It is simple, and never worse
  than twice the best. But CG would make about seven passes first, and `explain` would have nothing to show.
- Run the script once with aggregates that are never known (`0010`). The result is the unrolled list of round trips,
  with functions and variables already gone. Price that list. **Chosen**, with the second option as the fallback when
  a run outgrows its rehearsal (`Overruns`).

**What is searched.** Only two things are real choices: where a family of linear aggregates keeps its X'X, and what
becomes of a carried vector. All else follows from legality. The choices interact, since a round trip is saved only if
nothing in its round needs the sites. So the search starts with everything central and changes one choice at a time.

Estimated seconds on the stand-in for `t(X) %*% (X %*% v)` in a loop, from the expected plans in `planner/src/test/plans`:

| Setting | A pass each | X'X at the sites | X'X at the centre |
|---|---|---|---|
| 100 iterations | 25.1 | 9.1 | **1.2** |
| 2 iterations | **0.58** | 1.2 | 1.2 |
| 2 iterations, another job has built X'X | 0.58 | 0.24 | **0.16** |
| 30 iterations, 1 ms and 2 Mbit/s | 16.3 | **12.2** | 37.0 |
| 8 iterations, 1 ms, alone | 1.37 | **0.99** | 1.05 |
| 8 iterations, 1 ms, 80 others scanning | **0.73** | 0.91 | 0.97 |

**One algebra for all the linear cases.** Weights, cohorts, centring, scaling, an intercept, column subsets and a
carried residual are not separate rules. Each side of an aggregate is written as a sum of weighted atoms, and each pair
of atoms needs one table of moments. A column's shift is kept beside its coefficient, never multiplied out, so a mean
of 1e6 cancels against the table's pivot before anything is rounded.

**A rewrite decides nothing.** If a table is refused, lacks a cell, or loses five digits in a sum of squares, the
aggregate goes to the sites as it was written. A lone sum never uses a table, so the gate sees it as written.

**Wrong guesses.**
- *That the latest measured rates were the best ones.* In a crowded burst one CG job of 80 saw a site that had just been
  descheduled, judged X'X too dear, and made 54 round trips. Rates are now the best of the last 16 heartbeats.
- *That a recipe's cost could be taken along its dearest path.* A carried vector adds its new product on a side path,
  so recomputing 100 iterations was priced at 25.3 s against 25.2 s for keeping. Counted properly it is 46.6 s.
- *That the fallback after a withheld cell should be priced too.* By then the sites have built their tables, so keeping
  them there always wins.

**Left.** A loop whose length depends on the data is guessed at 50 iterations, and a cohort at all the rows. (Since `0159` the plan is
revised when a size or a count becomes known.)

**Added later.** In a burst every plan is made before any table is asked for, so a logistic job that only standardizes
chose to scan, and its deviations cost as much as 20 gradients (`0022`). `Windfalls` looks again when the aggregate comes
up. Its gain was not timed by itself.

**A wrong guess found at 21 million rows** (`0076`): that a shared pass costs a job its share. Six CG jobs chose a pass for
each iteration and set the p99, because each pass is a whole lap of waiting however many ride. A shared pass is now charged
half of a lone one and half of its share, which raised the first figure in the table's last row from 0.10. That run was not repeated.
