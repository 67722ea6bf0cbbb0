# T16: a site's old policy came back from the ledger, and refused a job

Component: jobs. Status: current.

**Found by** an independent model-run check of the promises under faults.

**How it showed.** An owner published a dataset, and then admitted it in the policy. After a restart of the coordinator, and until the site had connected, jobs on it got `POLICY_DENIED`.

**Cause.** The leader recorded an announcement only when its version changed.

**Fix.** It records one whenever anything that the site says has changed.

**Tests.** `MembershipTest.theNextLeaderKnowsOfAPolicyThatChangedWithoutAPublication`.

**Cost.** One ledger entry for each such change of a policy.
