# G20: restoring a backup of 0.2.0 stopped sound sites

Component: ledger. Status: current.

**Found by** an independent model-run test of the operator's tools. A lender appended three times after a backup, and then upgraded. After the restore it served nothing, and its log advised going back by 300 rows.

**Cause.** The backup's announcement has no number. A site knows only the unnumbered versions that it still kept at its upgrade, and takes any other for one that it has lost.

**Fix.** A ledger that has had a loss does not hold an unnumbered announcement against a site. **Cost:** such a ledger is no witness against a site's old disks.

**What stays.** Without a loss, an unnumbered announcement is the only witness of [an old mark disk at the upgrade](2064-G2-an-old-mark-disk-at-the-upgrade.md). By reading, a site that publishes more than `kept_versions` times between the coordinators' upgrade and its own is still stopped. It deletes nothing, and goes on with the file that its log names.

**Test.** `MembershipTest.aRestoredLedgersUnnumberedPublicationStopsNoSiteThatHasForgottenIt`.
