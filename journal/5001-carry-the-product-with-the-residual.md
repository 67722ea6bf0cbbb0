# Carry the product with a carried residual

Component: accuracy. Status: current.

**The problem.** A fifth of the burst's conjugate gradients update `residual = residual - alpha * q`, and take `t(X) %*% residual` anew in each iteration.
On the tape their perturbed runs stalled short of 13 digits, so the check started the script again as written, with two passes an iteration
([1871](1871-what-is-left-on-the-tape.md)). At full size 300 passes are five hours of the disk alone.

**The cause.** The centre merged the residual into `y - X c`, and took X'y - (X'X) c from the tables. That has new errors of the size of X'X c in every iteration.
The rows have no such errors: what they round stays in the residual, and the solver corrects for it like any other part of the right side.

| Option | |
|---|---|
| **Last answer plus the product with the update** (`CarriedProducts`) | Chosen. It is the recurrence of the usual form of the solver, and needs no table that the whole did not |
| Subtract the merged coefficients of two successive forms | It would also change `t(X) %*% (X %*% b - y)`, whose rows do have new errors each time, and so hide them |
| Smaller errors in perturbed runs | The check would pass only because it models less |

**Two things that a plain recurrence gets wrong.** It is more exact than the rows.

- A gradient that has converged goes on shrinking, as in exact arithmetic, while any engine's ends as rounding. So a perturbed run's answer also gets an error that
  is not carried, of the last place of the largest value that the cell has had. Such an output is still refused.
- For the same reason it would reach 1e-60, leave the safe range of coefficients and force passes. Once no cell is above that last place, the product is taken anew.

**A wrong first version** asked that the update need the very same tables. Where `y` is a column of the same dataset, it needs fewer columns of them, and nothing was carried.
The tape has `y` apart, and did not show that. A grid of small books did, by giving the same iteration counts before and after.

## What it gains alone

One lender of 37,800 rows of the tape, seed 61017, its 16 such jobs, three at once, on four busy cores, stopped after 60 s.

| | Before | After |
|---|---|---|
| The four whose X'X is whole at the centre | none ended; 291 to 713 round trips, with passes | 8 or 9 round trips, in 4 to 13 s; within 7e-11 of a direct solution |
| The twelve of which the site withholds a cell | 5 ended | 7 ended. One of the others, run alone, ended after 1,537 round trips and 18 passes |

On a book of 40 related columns the script's own run needs 48 to 129 iterations, where it needed 63 to 171.

## What is left

- **Round trips, where a cell is withheld.** Each iteration then asks the sites' kept X'X: once in the usual form, twice in this one. The runs part, as those of this solver do,
  and eight further runs then repeat all the iterations. That makes 500 to 1,000 round trips for the usual form on logarithms, and 1,500 for this one: two minutes at 80 ms.
  The second product of an iteration is a multiple of the first, and could be answered from it. The further runs could start with the first three.
- **Two of nine small books still fell back to passes,** before and after, at penalties of 1e-3 and 1e-4 on nearly dependent columns. The cause was not traced.
  The guard on a sum of squares that loses five digits is the first suspect.
