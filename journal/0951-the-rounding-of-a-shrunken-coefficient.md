# The rounding of a shrunken coefficient (R9)

Component: accuracy. Status: current.

**How it showed.** `max(s) - min(s)` of `W %*% a - W %*% b` was off by 1e-8, where a column near 1,000 kept 2e-5 of its coefficient and the others were near 1e-6.

**Cause.** Perturbed runs round a fused score at its own size. The script rounds it at the size of its terms, which may be 2^16 times larger.

**Fix.** `FuseProducts` notes the most by which a coefficient has shrunk. If the drift times that is over the tolerance, the job starts again without fusing.

**Test.** `ReorderedArithmeticTest.aModestColumnRoundsAScoreOfTinyOnes`.

**Cost.** A fit that carries its score and drifts by more than 1e-14 may run twice.
