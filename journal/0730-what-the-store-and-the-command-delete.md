# What the store and the command delete, truncate or replace

Component: store. Status: current.

Each place, and why it loses nothing that was confirmed. `0507`, `0512`, `0513` and `0610` have those that were not safe.

| In the store | What | Why it is safe |
|---|---|---|
| `VersionArchive.record`, `remember` | replace the list and the history | Synced and renamed. An unreadable or missing list stops the start, and is never taken for an empty one |
| `VersionArchive.keepOnly` | deletes sources, schemas and fingerprints | Only what no served version or history names, after the list is on disk, under the publisher's lock. A start that fails never gets here |
| `VersionArchive.release` | deletes a spare file's copy | It was made a moment ago under a new name, and no list names it |
| `VersionArchive.retain`, `TableImporter.originOf` | write a source and its schema | Under a new random name |
| `TableImporter.install` | replaces fingerprints | They are named after the table's digest, so the content is the same |
| `TableDirectory.install` | renames a draft over a table | Only over one that cannot be used, by a synced one with the same digest |
| `TableDirectory.keepOnly` | deletes tables and drafts | As for the archive. A version goes only when it is not current, has no pin and its grace is over |
| `SiteStore.clearIfDamaged` | empties a table | It was read and failed its checks, so it can never be served, and the archive has a copy of its source |
| `SiteStore.recoverOld` | drops an old version that it cannot rebuild | Its owner has replaced it. Jobs that had pinned it fail with `VERSION_UNAVAILABLE` |
| `TableWriter`, `SortedRows`, `Fingerprints.writeFor`, `ScratchTable` | truncate and delete drafts | Scratch files, which no version names |
| `OrphanedFiles` | does the deleting above | Only in the store's own three folders, and it follows no link within them |

| In the command | What | Why it is safe |
|---|---|---|
| `Startup.clearFailedBootstrap` | deletes the nodes' folders | Only a first start that never finished, is stopped, and has no sign of use. The owner's files lose only a second link |
| `Bootstrap` | deletes generated files; writes keys | The sites have their links by then, and the folder is new |
| `LocalCluster.discard` | deletes a whole cluster | Only the demo's own temporary folder |
| `PrivateFile`: layout, manifest, settings, pids | replaced | Synced and renamed, and made from the layout. A secret is written only where there is none |
| `Startup.optIn` | replaces policies | On request, and from the file's present content |
| `TokenFile` | replaces the list | Under a lock, from its present content |
| `SchemaCommand` | writes a schema and rare values | It refuses if either has content, but for `skip`, which it keeps |
| `authority create`, `enrol request` | write keys | They refuse a folder that has one |
| `enrol sign`, `approve`, `audit --html`, `generate`, `OutputFiles` | write over the outputs that they were told to write | Each can be made again, and a result stays in the ledger. No site's version rests on a file outside `mark_dir`, but for a first one from an earlier release |
| `ExecHandoff` | writes a node's command line | To a temporary file that the launcher has just made |
