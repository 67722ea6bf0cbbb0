# Every answer is charged before it is asked for

Component: jobs. Status: superseded in part by [7701](7701-answers-are-added-as-they-arrive.md).

**Problem (U5).** 80 ridge jobs ran a second time beside a slow site, and the leader died of a full heap with 11 MB counted. A table that had ever been asked for counted as free.
But the cache of copies holds an eighth of the heap, and each job that waits for the slow site holds the other sites' tables besides.

Reading the same path showed four more things that nobody paid for: answers under 512 KiB (half a gigabyte for 1,000 jobs), the sizes that may come with each sum, a merge's copy of every site's table, and the merge's own arrays.

| Option | Why not |
|---|---|
| Charge each job for every table | 130 jobs on one table of 14 sites would count 2.3 GB for 18 MB, and the burst would be suspended for nothing |
| Free if the copy is in the cache now | It may be dropped, or the site may have restarted, before the reply comes |
| A pool for tables, outside the accounts | No job would hold it, so none could be suspended to free it |
| Count a table once for all who ask for it, whenever they do | A site that has dropped it builds it again, and need not give the same bits. Jobs that come over minutes could each hold a copy |

**Change.** A table is counted once for the jobs that ask for it in the same two seconds, at the same sites and versions. The first pays, and the next takes that over when it leaves (`SharedParts`).
Bytes that a job still holds are not decoded into a second object, even after the cache has dropped them. The merge moves one site's table at a time, and charges its twelve arrays.

**What stays.** The two seconds are a bound by argument, not by construction: a site would have to drop and rebuild a table between two such jobs.
A reply's bytes on the link are not charged while they are decoded. The leader still holds sites times tables, and the cache still keeps each site's part (U7).
To add replies as they arrive needs pivots that are agreed first, since the merge now takes the heaviest site's. That was not tried.

**Result.** In the same experiment, once, on three cores: all 80 jobs of the second run completed at their first attempt, with 360 MB counted, 793 MB alive in a heap of 1,120, and 68 suspensions.
