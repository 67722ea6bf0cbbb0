# The sizes of masked cells, and of cells under signed weights

Component: accuracy. Status: current.

**Problem.** `0132` left two tables whose cells could cancel unseen. Both have scripts now, and both were returned at `191dab0`.

| Script | Seen |
|---|---|
| matched pairs with opposite weights, `t(P * arm) %*% P` (`edges.py`) | 82% off, since the columns' squares cancel with the cells |
| a lender's columns times a partner's residuals of them, in three forms (`test_partners.py`) | all rounding, and returned |

**Signed weights.** The size must come from the squares under the weights' sizes.
- *The column's range* would bound it, but a greatest value is one row's.
- *Squares about the pass's own pivot* are at hand, but that pivot is one row's too.
- **Chosen.** The pass keeps apart what negative weights add to each column's sum and squares. The size then follows about the released
  pivot. A row with a positive weight pays nothing. What leaves is still an exponent for a column that has a cancelled cell. It is that of
  the sum of the magnitudes of the column's squares, which `0134` found to pass the rules whenever their sum does.

**Masked products.** No site sees a cell, so none can tell that it has cancelled. But the coordinator already gets each column's scale,
which tells its norm. So every masked table now carries sizes, and nothing new leaves a site. A table that is read off a product of
columns gets sizes that cover each of its cells.

Fixed point rounds each value to 2^-60 of its column's norm. That error does not shrink with the rows as a sum's does, and is the larger from
65,536 rows on. The size allows for it (`FixedPoint.likelySize`). That is from the formula; no test has so many rows with a cancelled cell.

**Measured.** The three scripts of each kind are refused, the first under three plans. The partners' other tests pass unchanged.
