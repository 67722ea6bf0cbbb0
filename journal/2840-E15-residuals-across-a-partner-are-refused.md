# E15: The residuals of a regression across a partner can be refused

Component: joins. Status: current.

**Found by** an independent model-run test of answers.

**How it showed.** `lm` with `icpt=1` on a lender's credit score and a partner's debt completes. The sum of its squared residuals was refused on 16 of 16 books, even with a tolerance of 0.01. With `icpt=2`, or with the column of ones written out, it completes.

**Cause.** A bisection led to the fix of E2: the script completes on 5d4a73b1. X'X has whole cells, such as the sum of the scores, and the sites must confirm that those are exact.
Across sites they were asked of every column of the table at once, and the partner's debts have fractions. So the coefficients had a kink, which nobody can check in a recipe over two sites.
The finder had blamed a fixed allowance for each site's part. A print of each question and its answer showed that this was never asked.

**Fix.** If the sites refuse all the columns together, they are asked again of only those that meet in whole cells. The first question stays, since approvals know it.

**Cost.** One more round trip, for a job that is in doubt.

**Left.** On real processes the finder's 32 such jobs now complete. The residuals of one score on another are still refused for their drift on 7 of 8 books, which is K49.

**Tests.** `NeedlessRefusalsTest.theResidualsOfARegressionAcrossAPartnerAreSummed`, seen to fail first. `ReachOfRangesTest` shows that a cell which only came out whole is still refused there.
