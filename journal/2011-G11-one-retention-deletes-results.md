# G11: one coordinator's lower retention deleted everybody's results

Component: ledger. Status: current.

**Found by** an independent model-run test of backup, restore and the operator's procedures.

**How it showed.** One coordinator of three had 30 s, and the others 30 days. All results were gone within a second of its first healthy answer as the leader.

**Cause.** Each leader used its own file, from the first entry of its term.

**Fix.** The leader asks its peers, and uses the longest value (`RetentionAgreement`). The ledger keeps each one's last answer for the time that it is down. One that has never answered counts as keeping jobs for ever. No leader, even a lone one, forgets a job in its first minute.

**Tests.** `RetentionTest.aShorterRetentionTakesEffectOnlyOnceEveryCoordinatorHasIt`.

**Cost.** The retention cannot be lowered while a coordinator is down. If one has been down since before the upgrade, no job expires until it is back.

**Rejected.** The majority's value: two old files would still delete what the third was told to keep.
