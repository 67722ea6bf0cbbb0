# Approving a fused score's premise

Component: disclosure. Status: current.

**How it showed.** Under an approval, `logistic-line-search` left `NOT_ADMITTED` lines in the boundary log, and started again without fusing.

**Cause.** Since [0559](0559-rewrites-that-changed-the-value.md) the coefficients decide whether the premise holds the cells to 2^200, 2^10 or 0. A rehearsal makes the
coefficients up, so the approval listed only the limits that it happened to meet.

**Fix.** `PossibleFragments` lists the count under each of the three.

**Test.** `ApprovalTest.aFusedScoresPremiseIsAdmittedWhateverItsCoefficientsComeTo`, and `test_approved.py`.

**Cost.** Such an approval admits a few more counts of rows, which the gate judges as before.
