# G: the leads that had been seen once, or only read

Component: ledger. Status: record.

**Found by** an independent model-run test of disks, backups and restores, which had no time to follow them.

**Mended: after a second rollback, `record-loss` used line 10^12 + 1 again,** and the site then served nothing. Only the log itself remembered the first loss. Its line is now noted in `mark_dir` too, so a log without it
is refused at once, and the next loss takes the next series. Test: `SiteMainTest`.

**Mended: a lost write to the sites' values passed every check.** The database's head counted them, but did not hash them, so an old announcement could pass for the last one. The head now has the sum of their hashes.
Test: the first harm in `OneDamagedCopyTest`.

| Lead | Outcome |
|---|---|
| Other single bits change an answer without an error | FLIPS |
| A damaged write-ahead log | `EveryFileTest` harms it in five ways. A crash within a checkpoint was not staged: by reading, a mix of old and new pages fails the sum of hashes that each start checks |
| G9 by way of a snapshot | By reading, a snapshot passes the same check of keys as a backup |
| A restore brings back a site's recorded silence | By reading, closed with G1: `LeaderHandoff` inherits no silence from before a loss |
| `rm -rf mark_dir/store/*` counts as consent to start anew | It does, but the site then takes its rows from `state_dir`, or refuses. `SiteFilesTest` empties that folder |
