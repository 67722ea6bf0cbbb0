# A job names its sites

Component: jobs. Status: current.

**Problem.** One lender that was down, or had 47 defaults, blocked every job on its datasets. `X["lender-01", ]` chose rows, but the job still pinned every holder.

| Option | Against |
|---|---|
| Drop a lender that refuses or is silent | The result would be of other rows than were asked for |
| Work out from the script which sites it reads | Every script and approval would have to spell the subset |
| A list of the sites to leave out | A retry after a lender has joined would be another job |
| **A list of the sites to use, in the submission** | The client must list the others to leave one out |

**Design.** The list is part of `Submission`, so the ledger, request ids and the planner's cache have it for nothing. The driver sees the consortium through `NamedSites`, whose catalog lacks the
others, and the planner follows the catalog. Pinning asks the others nothing, not even for the heartbeat that it usually waits for. The queue asks for availability among the named sites.
A named site that has never announced fails the job, since it may hold rows.

We expected to key the cache of merged tables by the sites. It needed nothing, because it compares the very parts that a table was made of. Two subsets that share their first site only evict each other.

**The policy.** `least_lenders` counts the holders of each dataset, so a partner or a holder of other data does not make up the number. Approvals were given for the pool, and the new field would have let
one run on a single rival. So a site that needs approvals refuses that unless its owner says otherwise. A plain default of 2 would have shut out a partner, which holds its dataset alone.
The count is the coordinator's word, and is checked when an attempt opens or resumes. It cannot stop subtraction between two jobs.

**Joins.** A partner's keys are checked by one digest of them all, so a join that leaves out a lender is a `KEY_MISMATCH` that says why. To allow it, the partner would have to filter its own sums by lenders' key ranges.

**Test.** `verification/tests/tools/test_named_sites.py` cuts a lender off, kills the leader during a descent without it, and compares with NumPy.
