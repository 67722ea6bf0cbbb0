# LK11: withdrawing an opt-in did not end a running job

Component: joins. Status: current.

**Found by** an independent model-run test. After a lender had emptied `shares_borrowers_with`, a joined descent went on, the lender sent 286 more masked messages, and the job completed.

**Cause.** Sharing was checked when a job pinned its versions, and never again. A lender could not check it later, since nothing told it that the partner's range had been made from its borrowers.

**Fix.** A deal says whether its range is linked. The lender's `Assignment`, which every message already asks about the policy of that moment, then refuses with `BORROWERS_NOT_SHARED`.
A job that reads only the partner asks no lender. The coordinator's check of what an answer rests on ends that one.

**Test.** `ExchangeTest.aLenderThatNoLongerSharesItsBorrowersMeetsNoRangeThatWasMadeFromThem`.
