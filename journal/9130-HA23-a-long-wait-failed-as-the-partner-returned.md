# HA23: a long wait failed as the partner returned

Component: jobs. Status: current.

**Found by** an independent model-run test. A job with `wait_for_sites` outlasted its partner's outage, during which a lender had erased. It then failed with `KEY_MISMATCH`, five seconds before the link was remade.

**Cause.** The job pinned as soon as the partner was heard, and a pending link was final.

**Fix.** `LinkWait` waits for the link, and a job that may wait longer is then set aside and tried again. See [9101](9101-one-check-of-what-an-answer-rests-on.md).

**Test.** `RowBasisTest.aJobWaitsForThePartnerAndThenForTheLinkAfterAnErasure`.

**Cost.** Nothing.
