# Leads about the coordinator, and what came of them

Component: ledger. Status: record.

None of these changed the code.

| Lead | Verdict |
|---|---|
| The comparison of states sets a sound ledger aside | Not found. Three runs of 150 s had 93 faults under load: restarts of one and of all, cuts, empty and old disks, and damaged logs and images, with a snapshot every 64 entries. In one, results were dropped for room all the time. The 2,424 results of the other two were right at all three coordinators. Nobody was outvoted, there or after an upgrade of three ledgers from the previous release, with 1,700 jobs, a snapshot, and one of them behind. No wall clock enters the digest. A false alarm would now also [hand its results over](1111-ledgers-that-differ-share-their-results.md) |
| The snapshot after 512 MiB of log has no test | `SnapshotTriggerTest` |
| The reading back of an image has no test | Only `UncachedFileTest`, of the call that it makes. We have no file that syncs and then gives other bytes |
| `rand` draws other numbers under the next leader | No bug. Without a seed, the script's nth call always gets the same one. `ReplayTest` now shows that |
| An old `Hub` and `Ledger` stay reachable once a coordinator has been put together anew | Not reproduced. After each of six pairs of changes to `sites`, alone and among three with a job running, the heap held one of each |
| A site that was added and has not connected blocks all submissions | Fixed with H5. See [0822](0822-a-newcomer-that-was-awaited-for-long.md) |
| Over 32 datasets in one value give `MALFORMED` | Fixed in [0625](0625-limits-of-the-decoder.md) |
| A job that kills leaders gets over 20 tries (H1) | Still open, as in [0972](0972-tries-of-a-job-that-kills-leaders.md). Running suspects one at a time would spare the culprit's neighbours, but not a job that was computing while five leaders were killed from outside. The two leave the same ledger, so a limit of a few would fail that job for a fault that should cost only time |
