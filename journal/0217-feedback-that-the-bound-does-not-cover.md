# 0217. Feedback that the curvature bound does not cover

Component: accuracy. Status: current.

**Problem.** A further reading of `prediction` and `SplitTerms` led to 37 scripts, which were run on small clusters against NumPy. Four
classes of wrong answer were mended, and three are open. Every one took a script and data that were built for it.

| Script | Error | Claimed | Cause | Now |
|---|---|---|---|---|
| A sum that steers coefficients of its own, beside a gradient; forced | 1.4e-5 | 1e-11 | It was predicted as a loss is, and only the gradient's path is tested for stability | Open |
| An intercept with another link, started near a saddle | 6.1e-7 | 8e-13 | The Jacobian is not X'DX | A second gradient must sum the same term |
| An indefinite preconditioner, started near the optimum | 6.0e-9 | 1e-15 | No curvature and the greatest both damp errors, and one between them does not | A path whose strides keep growing fails the test |
| `1e-3 / (1 + 1e12 * (z - c) ^ 2)` in the link | 4.7e-6 | 2e-10 | The range was confirmed at a sample of iterates | A range that ends early counts as a kink |
| `sum((a * 1e-12 + b) * a - b * a)` across sites | 1.4e-6 | 3e-14 | Terms with equal sums are perturbed alike, and cancel | Refused, if only far smaller terms are left |

Each mend declines a shortcut. A loss such as
`log(1 - p)`, whose range ends where `p` rounds to 1, costs one more round trip. That was not timed.

**The steering sum.** Ending the try after four points off the gradient's path refused it. But with that rule three of the burst's 80 logistic jobs
were stepped, all with a carried score and a recorded loss, so it was taken out. Comparing the points within a tolerance was not tried.

**Strides.** Errors that grow at a point of rest grow as the path's own strides do, so `Swings` watches those. The limit of 100 was reasoned
and not fitted. A third coefficient that was still moving hid the growth: that result was off by 2.2e-10 and claimed 4e-13. A limit of 1,000 for each
coefficient by itself refused it. But a coefficient also gathers speed wherever it turns, and with that limit only 70 of the 80 jobs of the
`descent` mix were predicted, so it was taken out. A further run with a random curvature between the extremes was not built, since it
would be a sample too.

**Wrong guesses.** A concave penalty was refused in all three tries. A sum that steered its coefficients into chaos from afar was never
predicted; it took a start near rest. The intercept first seemed off by 1.5e-4, and a second case by 6.7e-9, but that was the noise of a
reference in double precision. Four scripts with branches on aggregates were right.

**What remains.** Growth beside coefficients that are moving anyway does not show in the strides. A pole beyond the
surveyed 128 scales of a link is confirmed only at the sample. Large terms that cancel in only some cells of an aggregate are not noticed.
The last two were not tried. Two wrong answers across sites are open: `sum((a + b) * 1e-320 * 1e300)` is off by 3.4e-7, since its rows pass through
subnormal values, and `sum((a + b + 1e15) - 1e15)` by 8.3e-5, since `LinearForms.sum` keeps a remnant that spans sites.
`docs/rewrites.md` lists both among what is not guarded.

**Afterwards.** All three were mended, and their scripts are now refused. Across sites, only a fit's steps may still cancel or leave the safe range, and a sum is not split
through an extreme constant. An observed sum fails the stability check if its coefficients follow the errors that are put into such sums, which needs no comparison of
points. The check also fails if the first step scales two errors by a matrix that is not symmetric. All 193 logistic jobs that were tried from the mixes are still predicted. One script
of the 37 is still wrong with prediction forced, by 4.7e-9: a skew preconditioner on two rare columns, beside a third that is still moving.
