# A site that had joined dropped out under another leader

Component: ledger. Status: superseded by [1430](1430-membership-is-an-entry-in-the-ledger.md).

*Superseded by [1430](1430-membership-is-an-entry-in-the-ledger.md): no date decides who is a member.*

Found by a tester of the operator's tools.

**How it showed.** Two of three coordinators listed a new site, and a job read it. The third came to lead, and the same job completed without the site.

**Cause.** A leader ignored the announcements of sites that it did not list. It could not tell "not listed yet" from "removed".

**Fix.** Each coordinator notes in `mark_dir/sites.json` when it last added or removed each site, and leaders keep the latest such change in the ledger.
A site that has announced, and was listed elsewhere after this leader last changed its entry, counts as a member that is down. It is still not admitted.
A ledger of an older release has no such entries, so its unlisted sites count as removed.

**Test.** `MembershipTest.aSiteThatHasJoinedIsNeededUnderALeaderThatDoesNotListItYet`, the two tests of removal after it, and `ListingHistoryTest`.

**Cost.** A new file, and new ledger keys `federation/listing/`. Jobs on the site's datasets wait, and fail after 120 s, until the leader lists it.
A leader that has no record of listing a removed site waits for it too, unless an earlier leader noted the removal; its log says what to do.
Two opposite changes at different coordinators must be further apart than their clocks are.
