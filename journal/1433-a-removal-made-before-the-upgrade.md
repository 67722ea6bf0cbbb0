# A removal that was made before the upgrade

Component: ledger. Status: current.

**How it showed.** Three coordinators of `46d2fcaa` had added one site and removed another. We then upgraded them one at a time, and asked for a sum after each step.
With two upgraded, and the third down or still old, the job waited for the removed site. After 120 s it would have failed. So a consortium that had lost a coordinator for good could not upgrade.

**Cause.** [1430](1430-membership-is-an-entry-in-the-ledger.md) ignored the removals that format 3 had stored, and a site without an entry leaves only when all three coordinators answer.
An old one cannot answer.

| Option | What it costs |
|---|---|
| Leave it, and tell the operator to list the site again and take it out | Jobs fail in a rolling upgrade that the manual allows. Listing the site lets it back in |
| Believe the stored removal | If the faulty dates chose it, an upgraded leader goes on counting too few rows |
| **Take it as a removal that a majority must confirm** | Jobs wait while an upgraded leader has no upgraded peer |

We chose the last. A removal that was wrong because two coordinators list the site is never confirmed, since every majority has one of them.
A site that format 3 had as listed is still needed until all three answer without it. So is every site in a ledger of format 1 or 2, which has no record to go by.

**What the same run showed to be sound.** The added site stayed in every sum, earlier results were unchanged, and the waiting jobs completed in a second attempt.
An old follower hangs up on the new call twice a second, and the leader kept its term all the same.

**What remains.** An old leader and a new one do not read each other's record of the sites, so `sites` must not be edited in the middle of an upgrade.

**Tests.** The two in `MembershipTest` that name format 3.
