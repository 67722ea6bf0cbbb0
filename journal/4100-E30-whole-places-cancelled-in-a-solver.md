# E30: Errors of whole last places cancelled in a solver

Component: accuracy. Status: current.

**Found by** an independent model-run test of the core, on 400 pairs of nearly equal columns.

**How it showed.** `inv`, `det` and `solve` of X'X completed up to 2.5e-6 off, under an estimate of 1e-14, in about 1 job of 40. The others were rightly refused.

**Cause.** The cells a, b and c of such a matrix have the same last place, and a perturbed run can move each only by a few whole ones. The small pivot moves with
`a - 2 b + c`, which is often by nothing, and mirrored runs tend to do so together. A drift of nothing also calls for no further runs.
`cholesky`, `eigen` and `svd` had the same hole. So had a difference that is written as a sum of two terms, or as `cumsum`. With a minus sign, as in `a * c - b * b`, it was already put between its possible values.

**Fix.** `Rescaling`: a perturbed run solves its disturbed matrix times a factor between 1 + 2^-10 and 1 + 2^-9, and scales the result back. The multiple rounds elsewhere, so the drift is no longer a whole number of places.
That adds half a place to errors of several, and `solve` and `inv` do it only where a pivot keeps under 2^-12, the bound for differences. `Disturbance.addition` treats the two other spellings as differences. The script's own run is unchanged.

**What failed.** At first every system was rescaled. That drew each ordinary fit's errors anew, and `DriverTest.aCloseFitsResidualIsTakenFromTheRows` was refused. Its estimate is 6.8e-10, and
of 300 such tables 47 were refused without rescaling and 56 with it. The test is unchanged, and a well-conditioned system is now solved exactly as before.

**Set aside.** Moving a result by its first-order bound, or refusing on a wide range, would forget that errors are related, and so refuse stable fits to ill-conditioned columns.

**Cost.** Of 200 books in one process, so many completed before and after:

| Columns near 22,000 that differ by | `inv` | `cholesky` | `eigen` | A sum of two terms |
|---|---|---|---|---|
| 0.5 | 2, 0 | 2, 0 | 9, 0 | 9, 0 |
| 120, where the estimate is near the tolerance | 12, 6 | 55, 54 | 22, 7 | 22, 12 |
| 500 | 200, 200 | 200, 200 | 200, 200 | 200, 200 |

A perturbed run factors a system twice if a pivot cancels. That was not timed. An unlucky draw remains possible, as everywhere.

**Test.** `NearlyEqualColumnsTest`. Without the fix, each of its scripts but `a * c - b * b` completes on some book.
