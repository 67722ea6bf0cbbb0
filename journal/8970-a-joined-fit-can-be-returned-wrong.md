# A joined fit can be returned wrong in its ninth digit

Component: joins. Status: record.

**Question.** Did [8940](8940-a-joined-fit-errs-along-its-weak-axes.md) let a result through whose true error is over 1e-9? Two kinds of result are let through, and both were before it. It made one of them about nine times rarer.

**Method.** The driver ran against `MemoryConsortium`, with `Cover`'s noise for four lenders: 2^-35 of each column's peak in each share, and of both columns' peaks in a Hessian's cell. The mock's own noise is the same in every cell, which hides the first fault.
The reference was a separate Newton's method with compensated sums. In each wrong case the pooled script agreed with it to 3e-13.
Books had 1,200 or 4,000 rows and 2 to 4 columns, or 10 to 12. Their kinds were near copies (on one side, across sides, and long-tailed), long tails, outliers, scales from 1e-6 to 1e6, rare flags, near separation, weights, and penalties up to 1e8.

**Standard errors (J11).** A Hessian's stated noise is the mean gap between mirrored cells. The diagonal has no mirror, and a long-tailed column's has its peak squared. The rows below are the same 290 draws, on 29 books with long tails or outliers, with the standard errors as the only output.

| | Returned | Over the stated error | Over 1e-9 | Worst | Worst true over stated |
|---|---|---|---|---|---|
| before 8940 | 193 | 24 | 4 | 3.7e-9 | 6.0 |
| with 8940 | 193 | 24 | 4 | 3.7e-9 | 6.0 |
| with 8940, and no noise on the diagonal | 190 | 0 | 0 | 1.7e-10 | 0.33 |
| with `HessianNoise`, which came after | 113 | 3 | 0 | 3.9e-10 | 6.0 |

All four had a peak of 31 to 45 deviations. `HessianNoise` makes the fault rarer, and does not end it: in 2,650 fresh draws it returned 1,010 results, 11 of them over their stated error and 4 over 1e-9. The worst error was 2.4e-9, and the worst ratio 9.

**Coefficients (J12).** With one weak axis, the gap and the last steps can all be short by chance. `JoinedFitting` alone was replayed with fresh noise, and only draws in which some slope's error was over 30 times its stated move went through the driver. So these counts are lower bounds.
The rows are the same 60 books of near copies, with 1,000 draws each and the slopes as the only output.

| | Returned over 1e-9 | Worst | Worst true over stated |
|---|---|---|---|
| before 8940 | 52 | 1.6e-8 | 199 |
| with 8940 | 6 | 6.5e-9 | 18 |

Another 120,000 draws covered all ten kinds. The whole of `B` was returned with 4.5e-9 on two columns, and with 1.2e-9 on eleven. The worst ratio was 19, for one coefficient.
Only near copies gave coefficients over 1e-9, and only without a Hessian, though far fewer draws had one. Outliers, long tails, rare flags and near separation each gave an estimate that was too low, by up to 2.3. Scales, weights and penalties gave none.

**A way on, not built.** Both faults come from estimating, with a few draws, a noise whose deviation is known. The coordinator has each column's peak, so each cell of a gradient or Hessian could carry its cover's deviation as a floor. That would refuse more fits (J10).

**Not tried.** A cluster or the real protocol, so a site's rules may refuse some of these books, most likely those with outliers. The loan tape, over 4,000 rows, over 12 columns, the library's own outputs, and a replay under a new leader.
Perturbed runs that cancel by chance had only the roughly 1,400 draws that went through the driver unsifted.
