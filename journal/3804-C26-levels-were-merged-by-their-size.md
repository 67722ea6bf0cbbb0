# C26: Levels were merged by their size, and not by their risk

Component: library. Status: current.

**Found by** an independent model-run test of the client.

**How it showed.** Lenders of 30,000 and 29,000 rows had six grades, of which the best had under 50 defaults. It was pooled with the worst: both got a default rate of 24%, for 1% and 45%. Nothing warned.

**Cause.** `sampledRates` estimates each level's defaults by probing random samples of the largest lender's rows, in as many folds as that lender allows. The probes go to the other lenders too, which have no row in them.
A smaller one refused them as `FINE_FOLDS`, and the script took each refusal for a sample with too few defaults. So every level seemed to have 50. A threshold over 50 did the same at the largest lender itself.

**Fix.** A site whose rows the cohort leaves out holds only the filters to the limit on folds, since it evaluates nothing else on any row. The script first asks whether its folds pass, and halves them until they do.

**Test.** `LibraryBinsTest.aLevelJoinsTheNearestInRiskBesideASmallerLenderOrUnderAHigherThreshold`. Both cases pooled the best level with the worst before the fix.

**Cost.** One more probe where risks are sampled. The library's version changes.
