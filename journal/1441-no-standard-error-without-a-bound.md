# No standard error without a bound

Component: library. Status: superseded by [6602](6602-newton-with-withheld-blocks.md).

Replaces the approximation of [0256](0256-fitting-without-the-hessian.md) and [1136](1136-a-ridges-approximate-errors.md).

**Showed.** Where sites withheld part of the Hessian, `summary()` tested by an approximate standard error. On `lending_club` a z was off by 128%.
The approximation took two columns whose block is withheld to be unrelated. But a block is withheld for having nearly empty cells, which is just what
closely related columns have, such as a grade and its interest rate.

| Option | Verdict |
|---|---|
| Keep `approximate_std_error`, and drop only z and p | an analyst would divide by it |
| Bound the error from the released margins | a block is withheld whole, so the columns may be related in any degree, and the upper bound is infinite. Not built |
| Ask for the Hessian's products with as many dense vectors as it has columns | exact, and likely to pass the gate. But it rebuilds the very cells that the sites refused. Not built |
| Give NaN | chosen |

`_information.py` went with it, and so did the outputs `information`, `withheld` and `penalty`.

**Cost.** A model with rare pairs of levels has no tests. Weights of evidence, `min_frequency` and likelihood ratios remain.

**Test.** `test_a_fit_without_a_hessian_shows_no_tests`, in `test_hard_fits.py`.
