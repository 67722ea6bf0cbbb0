# A solver's products follow from its first few

Component: accuracy. Status: current.

**The problem.** On the tape some site withholds a cell of X'X from 79 of 80 solvers, which then made a round trip in each of 70 to 900 iterations ([7940](7940-where-the-time-goes.md)).

**What is withheld is small:** 1 to 27 of about 300 columns, over three small lenders. So the script's first vectors span those columns after as many iterations.
In NumPy the least singular value of that part was then over 1e-8 in all of 24 solvers. **So today's products already gave the coordinator every withheld cell,** which the manual now says.

| Option | Round trips | |
|---|---|---|
| Answer from the span of all the columns | never | Five runs' vectors did not span 300 columns before the end, since the runs part only in directions that have converged |
| Ask for each vector's remainder beyond that span | 55 to 79, in NumPy | The remainders are rounding, and so random vectors that no script asked for |
| Ask for a whole basis at once | 1 | A short solver would release more than it does today |
| Each run completes its own table, in the planner | not built | A run's errors in the table and in its products are unrelated, and least squares would magnify the difference |
| **The released cells, and the script's own first products for the rest** | 15 to 67 | Chosen. The sites get a part of the questions that they got before, and no other |

The table serves only dense products with it. One with mostly zeros, or X'X itself, still goes to the gate.

## The errors

Least squares magnifies a product's rounding once in a lacking row, and twice where two lacking columns meet. Each perturbed run gets the rows that would have followed from its own rounding of the sites' products.
That error is fixed and symmetric, as the real one is. Fresh noise in each iteration would average out, where a solver's steps add the real error up.

- **Wrong guess: that a cell is as large as its terms.** Sites sum about round pivots, so the terms are four times the columns' norms, where the median cell is 0.02 of them.
- With the sum of the terms' magnitudes, the model was 15 to 25 times the real error, measured against 70 products. Twice their root square is used.
- With no such error, `SpannedProductsTest` has an error of 0.4 of the estimate, and with it 0.003.

| The worst cell's modelled error, over its norms | Three solvers on logarithms: round trips | Their estimates |
|---|---|---|
| No span | 517, 335, 762 | 4.8e-11, 1.0e-10, 3.7e-10 |
| 2^-36, by magnitudes | 93, 139, 761 | 4.9e-11, 1.0e-10, 3.7e-10 |
| 2^-28, by magnitudes | 28, 42, 15 | 2.1e-10, 3.8e-10, 9.4e-10 |
| **2^-32,** by root squares | 30, 48, 17 | 1.5e-10, 1.1e-10, 4.1e-10 |

On 26 columns that limit was reached after a few products, and took an estimate over the tolerance. So it starts 4,096 times lower, and doubles with every third product.
A table must also foretell one further product. If the check vouches for nothing, it ends with every product from the sites, so nothing new is refused.

## What it gains

Eight solvers of seed 82001 at three lenders of 420,000 rows' book, once each, before that lower start: **297 round trips in all, against over 4,890,** and the same errors.
The worst repeats its check with a table for each run. It made 67, and had made 1,986 when it was stopped. The machine was too busy for times.

## Left

- **Withheld columns that depend on each other,** such as all the levels of one category. A solver's vectors never span them, so it asks in each iteration as before.
- **Newton-CG** has new weights in each step, and the planner asks for no further table once one has lacked a cell. Three fits made 1,050 to 1,450 round trips. A table for each step would release more cells than today.
- **A solver that carries its residual** falls to a pass in each iteration once `sum(q ^ 2)` has lost a digit (`Patch.cancelsAgain`). One did so on made-up columns, and none of four on the tape.
- The leader still runs each solver five to ten times.
