# A site's store can be lost at any time

Component: store. Status: superseded in part by [1420](1420-the-archive-holds-tables.md).

**Problem.** A site may come back with an empty, old or corrupt disk. It must then serve the newest version,
and if it can the older ones that jobs have pinned. It cannot tell from its own disk that the disk is old.

**Decision.** The state disk is only a cache. It holds one file for each table, named after its content. What
is published is recorded off that disk, in the mark folder: the list of versions, a copy of each later
publication's files, and a fingerprint of each row. Rewriting that list is the act of publishing, so a crash
leaves a publication whole or absent. At start the site reads the list, checks every block's CRC32C, and
imports again whatever fails. Empty, old and corrupt disks are then one case.

A version's name is an HMAC of its tables' hashes under a secret of the site. The same files give the same
name, so a job can pin it again after a rebuild. A plain hash would let a reader test a guess about one row.

| Option | Why not |
|---|---|
| Ask the coordinator which version is current | The site does not trust it, and must start without it |
| Hard-link the published files | An owner who overwrites a file in place changes the link too |
| Copy the first version's files as well | It doubles the disk for the largest import. They stay in `source_dir` |
| Check each block in each pass | A second read of all the data in the scan, where the cores are full. Not measured |
| Mend a table in place | Aggregates cached from the bad block would live on |

**Damage while running.** Before each answer the site compares each table's inode, size and time with what it
mapped. That catches any program that writes there. A scrub of 16 MiB a second catches the rest. Either way the
site drops its store, caches and links, and starts anew in the same process. Jobs see a restart.

**Measured.** A lender of 33,600 rows was killed after a publication and its folder emptied. It served the
published version again 3.4 s after it was started, and its boundary log had every line.

**Limits.** Rot that changes no time was served until the scrub reached it; `0106` closes that. A start reads all the data once. If the mark folder is lost too,
the site starts again from `source_dir`, as a new site would.
