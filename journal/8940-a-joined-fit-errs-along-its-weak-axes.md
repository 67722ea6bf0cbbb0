# A joined fit errs along its weak axes

Component: joins. Status: current.

**Problem.** The tape's 21+10 columns on 210,000 rows were refused, with a drift of 4.7e-10 where 3e-11 would pass ([8401](8401-where-a-joined-fit-waited.md)).

**The result was right.** The search was copied to NumPy, with the cover's noise of 28 shares. Its true error was 2e-12 in the output's units, and at worst 1e-10 in 1,000 runs. Three things made the refusal.

1. **The cover sets a floor.** Peaks are 40 to 200 deviations, and a balance nearly repeats last month's, so the Hessian's eigenvalues run from 46 to 49,000. The standardized coefficients have a floor of 8e-11. The cover was left as it is.
2. **The check moved each coefficient by itself.** True errors cancel: one balance gains what its twin loses. The output's norm is nearly all intercept, which is each slope times its column's mean, so independent moves overstated its error a hundredfold.
3. **BFGS learned from noise.** At the floor it spoiled its curvature, took a bad last step, and began the second descent with that.

**What was built.** `Combined.Fitted` moves a perturbed run along the eigenvectors of the inverse Hessian. A descent that stalls goes back to the curvature that it had at its first step under 1e-9. One that ends on a short step is unchanged.

The figures are for 500 runs on the tape in NumPy, with a Hessian.

| The perturbed run moves | Search | Gradients | Median drift | Refused |
|---|---|---|---|---|
| each coefficient | as it was | 40 | 2e-10 | 497 |
| each coefficient | forgets the noise | 32 | 2e-10 | 494 |
| along the axes, with a mean error spread by the root of each eigenvalue | as it was | 40 | 2e-11 | 120 |
| the same | forgets | 32 | 1e-11 | 4 |
| along the axes, with a mean noise of the gradient, and the last steps | as it was | 40 | 1e-11 | 62 |
| **the same** | **forgets** | 32 | 6e-12 | 0 |

**Why the last steps count.** With one weak axis, two ends lie together by chance. On three drawn books and the tape, in 4,000 runs, some coefficient's true error was over its stated one in 11 runs with the old estimate, in one with the axes alone, and in none with the last steps too.

**Rejected.** Averaging a stalled descent's last four ends halves the error, but once gave 4e-8, when the descent had not reached its floor. Learning from no step under 1e-9 did as well as forgetting, but changes searches that have no noise to fear.

**The Hessian's error** had the length of the coefficients' last move as its share, which alone gave a drift of up to 3e-11 where the true one was 2e-14. It now has the change of a typical score, which gives 2e-12.

**In Java,** on drawn books of 1,200 rows with long tails and near copies (`JoinedLogitTest`), 12 of the first 201 passed before, with 40 joined passes. Now 213 of 217 do, with 32. No true error was over 0.12 of the stated one.

**The tape is still refused under the library (J10).** One fit ran on a cluster, with the tape's 31 columns at 14 lenders and a partner, and no Hessian's pass. After 35 passes it was refused on the output `slopes`, with a drift of 8.5e-11.
The wrong guess was to study only the output that the first refusal named. `slopes` has no intercept, and its norm is nearly all two small columns' slopes. In NumPy, with those clipped, their true error is 4e-12, and the drift 3e-10 before and 1e-10 now.
The axes mix those columns with others whose noise is many times theirs. Without the mean noise 70 of 100 runs are still refused, and some errors are understated. Each column's own noise in the gradient, times the inverse Hessian, is the way on: 17 of 100 are then refused. It understated a coefficient's error once in 2,000 runs on drawn books, so it was not built.

**Also left.** The check's margin is 30, so a floor of 8e-11 is still refused if a script standardizes such columns itself, and so writes coefficients that are all of one size.
The promise is in the norm of the output. A near copy's own slope can err by more, and so can its standard error, by 7e-9 of itself on the tape. `bench logit` asks 1e-9 of each standard error.
