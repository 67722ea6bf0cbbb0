# No ledger has two kinds of leader

Component: ledger. Status: current.

**Problem.** [1433](1433-a-removal-made-before-the-upgrade.md) left a wrong answer that only the manual forbade. An upgraded leader admits a site, and records that under `federation/membership/`.
An old coordinator that does not list the site then leads, finds nothing under `federation/listing/`, and completes jobs without its rows. Both spoke protocol 3, so they shared a ledger.

| Option | Against |
|---|---|
| Write both records | Code for an old program alone, and it brings back the dates that [1430](1430-membership-is-an-entry-in-the-ledger.md) removed |
| Admit no new site until all three answer the new call | No site could join while a coordinator is down for good |
| **Raise the protocol version** | Jobs pause during the upgrade |

The rule beside `ProtocolVersion.CURRENT` already asked for the last: 1430 changed an entry that the release before it misreads. Coordinators of two versions now exchange no vote and no entry.
An upgraded one leads only with a second upgraded one, after which the old one has no majority. So the lead passes from old to new once, and the new leader reads the old record.
Naming a job's lenders ([1535](1535-a-job-names-its-sites.md)) needed the new version anyway.

**Left.** While the two old coordinators still lead, they have the fault that 1430 mended.

**Test.** `ProtocolVersionTest.aCoordinatorThatCannotReadTheMembershipIsTurnedAway`.
