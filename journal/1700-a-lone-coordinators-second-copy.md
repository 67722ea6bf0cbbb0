# A lone coordinator's second copy

Component: ledger. Status: current.

**Problem.** [1545](1545-the-ledger-in-a-database.md) left a lone coordinator, which is the default, with one copy of each row and result. Once the log was cut, one damaged
file cost results that format 3 would have kept. Two tests had been weakened to fit.

| Option | Verdict |
|---|---|
| Never cut the log | It holds every recovery piece, so it grows by gigabytes a day |
| Copy the database now and then, and keep the log since | Each copy costs as much as the whole ledger, which is what 1545 ended |
| Apply each entry to two databases at once | Doubles the work of the one thread that every job waits for. After a crash the second must be caught up from the log anyway |
| **Catch a second database up from the log, just before the log is cut** | Chosen. It is one transaction every two seconds, on the thread that cuts |

Files are simply written to two folders. `Salvage` tries each database in turn, and takes each small piece from whichever has it whole. If neither has all rows, it needs consent as before,
and keeps the rows of both. Damage that is found while serving restarts the ledger only if the spare passes a whole check. Otherwise one unreadable job would become a coordinator that does not start.

The spare is an exact copy, recovery pieces included. Leaving those out would save writes, but the log that is replayed onto a promoted spare would then add pieces to a record with a gap.

**Cost.** Twice the disk, and a second sync for each piece of over 128 KiB. In a burst of 60 jobs the cutting thread used 1.8 CPU seconds, against 1.1 before and 137 for the whole coordinator.

**Tests.** `SpareCopiesTest` deletes the log, and then flips, wipes or deletes either database and either file in turn. That is stricter than the two tests of format 3.
The tests of damage that cannot be mended now damage both copies. The limit in `theDiskHoldsOnlyWhatIsRetained` went from 20 to 30 MB, for 10 MB kept twice.

## A disk that is really full

`state_dir` and `mark_dir` of a lone coordinator lay on a tmpfs of 400 MB. Under three clients it was filled seven times, to between 0 and 5 MB free, and twice the process was killed meanwhile.
It came back each time, and all 258 acknowledged results were whole. They were whole again after the first database, the first copy of every file and the log had all been deleted.
One client was told 500 `INTERNAL`, since Jetty fails the requests that it has in hand when it stops. That is now a 503 (`StoppingTest`). Three coordinators were not tried so.

## A request id that two ledgers give to two jobs

[1546](1546-migrating-ledgers-that-differ.md) left this open. A leader that lacked a job accepted its request id again, and a follower that had the job ignored that entry. The leader was then
outvoted, and the repeat's result was lost. Holding back such submissions until all inherited jobs are given would stop them for as long as one coordinator is down.

The table's check was needless. A leader looks the id up after its term has begun, and `SubmissionsInFlight` lets one submission of an id through at a time. So `Accept` now always makes its job, and the id passes to it,
as it does when the older job is imported later. Both orders give the same rows. Old logs may hold real repeats, which the migration drops.
