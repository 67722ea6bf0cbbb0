# An energy that uses the damping

Component: accuracy. Status: current.

**Problem.** Two fifths of the burst's descents have a momentum of 0.5 to 0.9. The first design of the proof failed above about 0.77, which is ten jobs of 200, and the p99 is the third worst. Its energy grew by every rise
in any one row's slope, and the worst row swings for 40 iterations. It also needed maxima over rows from the sites, which get worse as the rows grow.

| Option | Verdict |
|---|---|
| Allow any Hessian between 0 and X'X/4 in any order (the circle criterion). It needs nothing from the sites | By hand, it holds only if step × λ/4 is under about 2(1 - b)²/(1 + b). That is 0.01 at b = 0.9, and the burst has 0.3 to 1.04 |
| Step the first 50 iterations beside a perturbed run, and prove the rest | Not built. 50 more passes, against a goal of 40 for the whole burst, and the starting radius would be a draw |
| One fixed Hessian, and the rest as a perturbation | Not built. The rest is not small: the slopes halve along the path |
| **Let the damping pay for slow rises, and charge fast changes by a trace** | Chosen |

## The algebra

Write g = 1 - b. With z = e - b e₋, heavy ball is z' = z - A e, so

    |z'|² + e₊'A e + g/2 e'A e  =  |z|² + b e'A e₋ - g/2 e'A e.

The left side is the next V. For a row whose share of A goes from d₋ to d, with scores p of e and q of e₋, V falls by
d₋(pq + g/2 q²) - d(b pq - g/2 p²). That form is never negative exactly when d/d₋ is between 1 and 1/b². So at b = 0.9 a slope may rise by 23% an iteration for nothing.
A further rise costs at most its size times b|e||e₋|, and a fall its size times |z|²/(2 + 2b). Sizes are bounded by traces, Σ excess × |x|², which are sums over rows and not maxima.

For Nesterov's rule, with u the error of w and z = e - b u, completing the square in e gives
|z'|² + c u₊'A u₊ ≤ |z|² + b²/(2 - c) u'A u, for c = 1 if a ≤ 1, and 1/(2 - a) beyond. Falls are free.

The Hessian between the two runs' points differs from that at the evaluated point by a term in the longest row. The root of the trace bounds that row. It is 26,000 on the stand-in where the truth is under 100,
but the term is of second order, and costs under 1%. So no site tells a maximum.

## Measured

In NumPy, on 40,000 rows of the stand-in with 336 columns: the last radius when each of 300 iterations has a defect of 1. With no curvature at all it would be 300/(1 - b).

| Step 0.07 | Exact traces | On the ladder (powers of 2, falling, by fours) | If no slope changed |
|---|---|---|---|
| Heavy ball 0.9, raw columns | 4,300 | 7,800 | 3,400 |
| The same, standardized | 3,600 | 3,800 | 3,400 |
| Heavy ball 0.8, raw | 1,800 | 1,900 | 1,800 |
| Nesterov 0.9 | 2,900 | 2,900 | 2,900 |

A finer ladder gave 6,100 in the first row, which did not seem worth telling more.

**Wrong guesses.** I expected the rises to be the trouble, and first asked for one schedule with a band on both sides. Rises add up to 0.003 of the trace and falls to 0.28, and a band for falls needs another energy. So there are two schedules.
I also expected a single total for the whole path to do. It has to be charged at 1/g² for each unit, which is far too much in the first swings.

**Where it is weak.** The trace is 6 times λ on the stand-in. With 400 independent columns and a step near its limit it is 400 times, and the falls would make the bound useless. Such a loop is stepped.
