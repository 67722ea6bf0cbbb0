# One migration for stores of formats 1 to 3

Component: store. Status: current.

**Problem.** Code for earlier releases was spread over the site: two optional tails in a table's footer, a mean key that was made up for at every start, absolute paths in the list of versions, and two sets of rules in each reader.
[1420](1420-the-archive-holds-tables.md) would have added a fourth format to all of those.

**Decision.** `site.migration` runs before the store is opened, and nothing else knows an earlier format. The list of versions and the history state their format. `StoreMigration` has a list of steps, so the next format adds one.

**The step writes only to the mark disk.** For each table it writes a copy in the new format, from the first of these that gives the table's hash:

1. the old table on the state disk, with its keys from the fingerprints;
2. the archived source file, or the owner's file that formats 1 and 2 named, by the rules of format 3 and then of format 2;
3. the file in `source_dir`, likewise.

It then rewrites the list, and then the history. The store fills the state disk from the archive, as after any loss, and deletes the source files.

| Option | Against it |
|---|---|
| Rewrite each footer in place | A kill tears the only copy, and the keys must be added too |
| Keep reading old footers | The optional tails stay for ever |
| Write the archive's copy, and let the store rebuild | Each table is written twice: 14 s for a million rows of 16 columns, where their import took 12 s (single runs, on busy cores) |

The last needs no recovery of its own. Before the list is rewritten, the old files are all as they were. After it, the archive is whole. If a table of the current version cannot be had, the list is left alone, so that the operator can put the file back.

**The frozen readers check almost nothing.** A table's name is a hash of its columns, keys and cells, so a file that is misread gives another name and is passed over. That removed every error message and guard, and left about 500 lines.
Format 1 needs no rules of its own, since those of format 2 read its files alike. The readers run in the site's process, since they run once. They still rest on DuckDB and Jackson: a new release of either that reads a
cell differently will show in the tests only if the fixtures have such a cell.

**What did not move.** `KeptSegments` counts a log without a mark from its last gap. That looked like code for an earlier release, but a mark that is lost or damaged takes the same path. The allowance for a catalog that was already over its limit is
deleted: such a site opens, and must come under the limit when it next publishes.

**Cost.** Tables from a program get a copy too, since the step has no other place to write them.

**Tests.** `StoreMigrationTest` opens stores that the three releases wrote, with cells that they read differently: sound, lost, damaged, and stopped at three of the step's writes. `test_upgrade.py` starts a whole cluster of the first release.
