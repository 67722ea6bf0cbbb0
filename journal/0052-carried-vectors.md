# A carried vector is fused away if it can be, and kept if not

Component: planner. Status: superseded in part by [0220](0220-the-plan-is-a-graph.md).

*Superseded in part by [0220](0220-the-plan-is-a-graph.md): the choice is now made for each vector.*

**Problem.** `score = score - step * (X %*% gradient)` makes a recipe one product longer in every iteration. A fifth of
the burst's logistic jobs are written so.

**Options**, as the cost model prices 100 iterations on the stand-in. All three are built, and `rows=` forces each.

| | To the sites | Memory at the largest | Seconds |
|---|---|---|---|
| Recompute from the data | 222 MB | none | 46.6 |
| Keep it at the sites | 4.6 MB | 4 MB a job | 25.2 |
| Fuse: `X %*% a + X %*% b` is `X %*% (a + b)` | 4.6 MB | none | 25.1 |

The model sees little between the last two, and `baseline` only keeps. What it does not see is the twin (`0053`). A kept
vector must exist at every site, so its twin is evaluated in full and doubles the job. The burst's 16 such jobs then
hold 32 vectors, 128 MB at a lender with 64 MiB, and spill. In a profile of `baseline` keeping, recalling and reading
them back took 4% of that lender's time, beside a sixth more products.

**Decision.** Fuse where the vector is linear in the data, and keep it otherwise. Fusing changes the rounding, so a job
that then fails the accuracy check runs again as written.

**What is kept** is a value that the script can still name, and whose recipe has two products, or is 32 steps deep, or
has come by three times. It is freed when no named value's recipe reaches it any more. A site that has lost it says so,
and gets the whole recipe once: one round trip, however many iterations it replays.

**A wrong guess.** At first any short recipe's twin was sampled. A carried vector's twin then went uncut for 20
iterations, and reached 107 steps. A recipe of more than two products is now never sampled.

**Left.** A replay grows with the iterations. `0109` cuts it into stages, so that no limit of the site refuses it.
