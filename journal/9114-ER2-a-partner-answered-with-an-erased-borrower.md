# ER2: a partner that restarted answered with an erased borrower

Component: joins. Status: current.

**Found by** an independent model-run test. The partner was down while a lender erased. It came back, and answered a waiting job or a repeat from the old range before the lender had called.

**Cause.** A range was compared with its lender's version only at submission.

**Fix.** `RowBasis` holds the lenders' versions of the pinned ranges too. A job starts again and waits for the new link, and a repeat fails.

**Test.** `RowBasisTest.aJobIsAnsweredJustIfNoLenderHasErasedSinceItsRange`.

**Cost.** Such a job waits while its lender is away.
