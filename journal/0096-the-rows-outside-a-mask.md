# The rows outside a mask must be finite

Component: accuracy. Status: current.

**Problem.** `PushFilter` turns `t(X * m) %*% r` into a sum over the rows of `m`. But zero times NaN is NaN (`0079`). So is
`m * log(x)` where `x` is negative, and `m * exp(z)` where `z` overflows. Of the 23 scripts with masks in
`verification/accuracy/edges.py`, 15 were returned wrong on a real cluster.

**Options.** Only the last was built.
- *Never skip.* Jobs of one cohort would no longer share a table, and every pass would read all rows.
- *Announce each column's range, or which columns have gaps.* A maximum is one borrower's value, and it would leave with no
  analyst's name against it.
- *Let the site push the filter.* The coordinator needs the cohort to share tables, and a loop at the centre asks no site.
- *Skip, and ask whether that was right.* **Chosen.**

**Design.** `SkippedRows` follows intervals through the script's own recipe, with the mask set to zero. It assumes that
values which do not change with the model are under 2^128. For a linear or a logistic model that is enough, whatever the
coefficients: `1 / (1 + exp(-z))` lies in [0, 1] even if `exp` overflows. An operand for which it is not enough, such as
`log(1 + exp(z))`, is assumed finite in each iteration anew.

Each assumption becomes a `Bound`: an ordinary count of the rows that keep to it. It joins a round trip that is made
anyway, and the script does not wait for it. Twins do not ask. If a site does not count all its rows, or refuses, the
run is void. The script starts again with its masks as weights, and gets the pooled answer or fails by name.

A site first tries to prove the bound from the ranges that it took at import (`BoundProof`). That saves the pass. The answer
is the same either way, and an analyst could have asked the same question, so nothing new leaves.

**Measured.** None of the 23 is now wrong, under any of four plans. A masked logistic loop makes the same 31 round trips as
an unmasked one, and two more questions in all (`MaskedRowsTest`). In a burst of 50 jobs on 200,000 rows no job started again.
The cost in seconds was not timed: the machine was shared.

**What it costs.** A masked job whose every table is cached may need one round trip for its bounds alone. A masked loss that
ranges cannot prove finite, such as `log(p)`, reads all rows.

**Wrong guesses.**
- *That it was enough for the unmasked operands to be finite.* `log(y * m)` is `log(y)` inside the mask, and infinite outside.
- *That the count should be of the rows that break the bound.* That is zero, so its line in the boundary log had no
  `min_rows`, and the promise checker rightly objected.

A column whose coefficient is zero was skipped in the same way when a product was read from X'X. It is now skipped only
if the table shows the column's sum to be finite.
