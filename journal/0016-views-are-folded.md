# Jobs stack on the raw rows

Component: scan. Status: current.

**Problem.** No two jobs have the same X. Each picks its own columns, many standardize them, and some add an
intercept or engineered features. Building each job's X for each tile is a scalar gather of 400 cells a row, and leaves
nothing to stack. Only the design below was built, so there is no measured rival.

**Decision.** Any nest of selections, concatenations and arithmetic with constants is, for each column,
`scale * (a raw column - shift)` or a constant. Going forward, that is folded into zero-padded weights and an offset.
Going back, it is applied to the sums. Three things could go wrong.

- **Cancellation.** A column with mean 1e6 and deviation 1 would lose six digits (`0003`). So the tile's copy has the
  mean taken off such columns, once for all jobs, and only the remainder of a shift is folded. A shift that is still
  100 times the values is not folded.
- **Zero times NaN.** A column with missing cells would poison jobs that do not use it. It is blanked in the copy.
- **All or nothing.** One such column, or one `log(x)` in a `cbind`, would cost a job its place in the stack. So an
  operand is split: what can be folded is, and only the rest is built.

**Known limits.** Whether a shift cancels is judged from the whole table's deviation. A cohort whose deviation is
far smaller loses digits in that proportion. Standardizing *after* a `cbind` with computed columns builds the whole
operand, and so does a column of a second dataset inside a standardized block. Built operands are shared within one
step, not between jobs.
