# RO9: after a restore, a job lacked a forgotten lender's range

Component: joins. Status: current.

**Found by** an independent model-run test. The ledger was restored from before a lender joined. A sum over the linked dataset gave 362,573 for 716,637.

**Cause.** Only the holders of a dataset remind the ledger of each other, and the partner is the only holder of a linked one.

**Fix.** At pinning, each lender of the partner's ranges must be a member, removed, or left out by the job.

**Test.** `RowBasisTest.aLedgerThatHasForgottenALenderRunsNoJobWithoutItsRange`.

**Cost.** Nothing.
