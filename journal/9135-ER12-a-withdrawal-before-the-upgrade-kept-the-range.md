# ER12: a withdrawal before the upgrade left the range at the partner

Component: joins. Status: current.

**Found by** an independent model-run test. The lender never called again, so neither its withdrawal nor its later erasures reached the partner.

**Cause.** It tells only the partners that it has noted, and the earlier format noted none.

**Fix.** The migration finds them in the boundary log.

**Test.** `CountErasuresTest.aLenderFindsInItsLogThePartnersThatItMustTellOfAWithdrawal`.

**Cost.** One reading of the log at the upgrade. Its archives are not read.
