# K5: a lone coordinator loses its results with its only disk

Component: ledger. Status: current.

**Found by** a model's review of the manual's caveats.

| Fault | What happens | Shown by |
|---|---|---|
| Any one file or page is lost or damaged, an inner page too | Nothing is lost: the spare and the log give it again | `EveryFileTest`, `SpareCopiesTest` |
| Different rows of the two databases are damaged | The salvage takes each row from the one that has it, with the operator's consent | `SpareCopiesTest.twoDamagedDatabasesGiveTheRowsThatEitherHas` |
| The same row of both is damaged | That job gets 503. The others are served until it is due to expire | `LoneCoordinatorTest` |
| The disk is lost | It does not start, and names the folder. Only a backup brings results back | `EveryFileTest` |

**Why the last two stay.** No byte of those results is left anywhere. The sites have neither the results nor, in general, the versions to compute them again.
Moving the spare to `mark_dir` was considered. That folder holds a few bytes today, so an upgrade would fill disks that were sized for that with up to 64 GiB, and it would still not outlast the machine. Three coordinators are the same cure, done properly.
