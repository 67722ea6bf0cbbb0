# LK10: a lender's threshold and scripts did not bind its rows at the partner

Component: joins. Status: current.

**Found by** an independent model-run test. A lender asked for 500 rows, and two histograms at the partner counted its borrowers in far smaller bins. A partner that admitted any script told whether one person borrowed at a lender that admitted only the library.

**Cause.** The terms that a lender sends had only its analysts, datasets and least lenders. A lender that withdrew sent nothing, so its range stayed.

**Fix.** The terms now have the threshold and the names of the admitted scripts. A job on a range takes the highest threshold, and must be admitted by each lender. If one is under approvals, a partner that admits any script judges the job as the library, and the range's changes as under approvals. A lender that withdraws calls each partner that has answered it before, until that has erased its ranges.

To refuse every job at such a partner would have been shorter, but would have stopped honest fits. To tighten the partner's whole policy would have bound jobs that leave the lender out.

**Test.** `RowBasisTest.thePartnerObeysALendersThresholdAndScripts`, `LinkingTest.aLendersThresholdBindsItsRangeAndItsTermsCountOnlyWhileBothDisksAgree`, and `LinkTest.aLenderThatWithdrawsHasItsRangeDeletedOnceThePartnerIsBack`.

**Cost.** A script on the partner's columns alone now needs each lender's approval too. The partner's own `segments` and `derived` still decide which of its columns may be tested. After a withdrawal the partner has nothing to compare a new range with: see LK17.
