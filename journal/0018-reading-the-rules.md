# Where the rules needed reading

Component: disclosure. Status: current.

`0004` leaves some cases open. This is how the gate settles them.

- **Nearly constant** means that a majority of the cohort's rows share a value and 1 to 49 do not. Without the
  majority, 50 different values would be refused. It applies to both sides of a product, and to each cell's terms.
  So logistic regression from zero weights needs no defaults, or 50, in its cohort at each site: its first gradient is
  half the column sums less the defaulters' sums.
- **Shifts are looked through.** A sum over `x - c` gives away the sum over `x`, so rules 3 and 4 bind both.
- **Non-finite terms.** An infinite sum is the work of its infinite terms alone. Each of NaN, +Inf and -Inf occurs in no
  row or in 50. A line search that overflows in a few rows is refused for it.
- **A filter inside an operand** is any single column that multiplies, divides or chooses, and turns out to hold only
  zeros and ones, or since `0102` any two values. Going by values and not by spelling catches `max(0, 1 - abs(id - 7))`, and masks that were kept in an
  earlier step. A wide comparison is judged column by column. It is counted on the cohort's rows, but a dataset's own
  0/1 column on the site's. So `z * (z > 0)` can be refused where `max(z, 0)` is not.
  (Since `0162`, not where it only joins the pieces of a continuous function.)
- **Filling in missing cells** is no filter, when the test for NaN is made on the dataset's own columns.
- **A kept value** can be recalled only if a fragment that contains it was cleared.

**What still gets through**, in the way that `0004` concedes: a spike that is added without a multiplication, as in
`x + (id == 7)`; a smooth spike, or a rare column with a large weight in `X %*% w`, that stays under 90% of the sum; and
terms that are constant but for rounding, as in `x * (1 / x)`. Each needs a second, lawful sum to subtract.
