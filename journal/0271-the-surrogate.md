# The surrogate: a Gaussian prior, and an interpolant over made-up rows

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**Problem.** The sites' arithmetic is proportional to the number of evaluations, so that is the figure to lower. The starting point was
the NumPy model behind `0270`: a prior from Gaussian rows, corrected by an interpolant over `w`.

Figures are mean evaluations over six of the benchmark's jobs, with and without momentum, in NumPy at 300,000 rows.

## The prior's covariance

A cohort's own X'X costs the sites about as much as 125 gradients, which is more than the whole loop. That of all rows is built once for every job.

| Covariance | Evaluations | Its cost |
|---|---|---|
| The cohort's own | 130 | 125 |
| All rows' | 149 | shared |
| **All rows', corrected along its 8 leading directions** | **131** | one round trip, and 9 |

The same nine products tighten the upper bound on the cohort's X'X that the stability test needs. All rows' X'X less the cohort's is positive semidefinite,
so its Nyström approximation can be taken off. Up to 64 columns, or where other jobs have built it, the cohort's own table is used.

## The interpolant

What the prior misses is a sum over real rows of smooth functions of `x'w`. So `w` is described by the responses of 768 made-up rows, and the
interpolant is the linear function of those with the least norm. It keeps an orthonormal basis, since a kernel matrix squares the condition number and
twelve digits are needed. The distance of an iterate from that basis predicts its error well enough to choose the next points.

| Change | Evaluations |
|---|---|
| Made-up rows at half the real spread | 160 |
| At the real spread | 121 |
| **At 1.3 to 2.5 times the spread** (1.5 was chosen) | **about 112** |
| 1,536 made-up rows in place of 768 | 110 |
| A pass takes points until the greatest distance has shrunk to 5% (4% was chosen) | 108 |
| Features with their linear part taken out | no gain |
| Preferring early iterates, whose errors travel furthest | no gain |

We had expected rows drawn like the real ones to be best. Wider ones win because the tails are what the prior misses.

## What is left

Plain descent takes 50 to 60 evaluations and momentum of 0.85 about 200. The count is about 1.6 times the numerical rank of the final path's features, so
even a perfect first path would save only a third. Momentum's path oscillates in many directions, and has a high rank under every choice above.
