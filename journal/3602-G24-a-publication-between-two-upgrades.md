# G24: a site that published between the coordinators' upgrade and its own served nothing

Component: ledger. Status: current.

**Found by** an independent model-run test of the upgrade. A site of 0.2.0 appended three times after the coordinators were upgraded, or once with `kept_versions` at 0. After its own upgrade its log advised going back by 300 confirmed rows.
[G20](3402-G20-an-old-backup-stopped-sound-sites.md) had foreseen it.

**Cause.** The ledger's announcement has no number. The site knew only the names of the versions that it still kept, and took any other for one that it had lost.

**Fix.** The history has the last twelve tables of each dataset, and a version's name is a keyed hash of one table of each. `ForgottenVersions` tries the combinations, nearest first, up to 30,000. A match proves that the site had those tables.

| Not taken | Against |
|---|---|
| Ignore an unnumbered announcement | It is the only witness of [old disks at the upgrade](2064-G2-an-old-mark-disk-at-the-upgrade.md), and a job would then lack confirmed rows |
| Compare only the numbers of rows | A lost correction has as many rows as the table that it replaced |
| Ask whether the boundary log has the site's version before the ledger's | The log may have been archived, and its silence would be believed |

**Cost.** Up to a second on the link's thread, when a leader first sends such an announcement.

**What stays.** After twelve publications of one dataset the old release has forgotten the table, and with more than four datasets that changed unevenly the search may give up.
The site then stops as before, and deletes nothing. Its log now names this cause, and the changelog warns of it.

**Tests.** `ForgottenVersionsTest`, `StoreMigrationTest.norBehindOneWhoseVersionItHadReplacedAndNoLongerKept`. `norBehindOneWhoseTablesItHasForgotten` is expected to fail.
Both forms of the script that first showed it pass on real processes.
