# G12: old settings, or a publication that was not confirmed, left a lender out of jobs

Component: ledger. Status: current.

**Found by** an independent model-run test of backup, restore and the operator's procedures. Both were documented limits.

**How it showed.** A lone coordinator that restarted with last month's settings removed a running lender: 200 rows for 800. And a site served a new dataset although `publish` had failed for want of a leader, so a job gave 200 rows while that site was down, and 800 once it was up.

**Cause.** A file that is put back has the same bytes as one that is edited, and [1430](1430-membership-is-an-entry-in-the-ledger.md) let files decide a removal. The site served first, and asked for confirmation afterwards.

**Fix.** A site leaves only by `larkspur operator remove-site`, which the ledger records with the operator's name. The vote among the coordinators' lists is gone.

A site announces a new dataset as a proposal with a random number, and publishes only once a leader says that the ledger has that very proposal (`LedgerConfirmations`). Without the number, the confirmation of an earlier, withdrawn proposal
could pass for it. A job on a dataset that a site has proposed waits until the site says what came of it. A new site's first announcement, too, must be in the ledger before a job reads its rows.

**Tests.** In `MembershipTest`: `aSiteLeavesOnlyWhenAnOperatorRemovesIt` and `aNewDatasetIsServedOnlyOnceEveryLaterLeaderWillWaitForItsSite`. `test_membership.py` has the command on real processes.

**Cost.** A removal needs a name under `operators`, and a command. A site that a ledger of format 3 did without, and whose removal no later release recorded, must be removed once more. A new dataset takes one more round trip and ledger entry.

**Rejected.** A setting `removed_sites`: an old file with it would remove a lender that has since come back.
