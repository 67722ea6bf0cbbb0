# Jobs that wait for a site lend their places

Component: jobs. Status: superseded by [1701](1701-suspending-jobs.md).

Found by a tester who checked the promises (tpromise-3).

**How it showed.** A partner was cut off while one analyst had 250 jobs on its data. That analyst's sum at a lender stayed queued until they failed, 126 s into the outage.
With 1,000 such jobs from 200 analysts, everybody's jobs stopped.

**Cause.** `FairQueue` counted every started job as running, and gave each free place to the oldest job, even one that could only wait.

**Fix.** During an outage, and only while jobs are queued or memory is short, `OutageWatch` asks once a second which jobs need a missing site, or two sites that cannot reach each other.
It goes by the datasets that a script may read, so it knows this of queued jobs too. A running job that needs such a site lends its place to a queued one that does not.
Other jobs that need the site stay queued, with no thread and no memory. Once the site counts as unreachable they start out of turn, and fail by name.
No attempt is stopped or changed, so waiting jobs keep their versions and their deadline. Small jobs may likewise go a little beyond the limit on memory.

Simply not counting the jobs that wait would have started all 10,000 that may be queued, each with a thread, and all would have run together when the site came back.

**Tests.** `FairQueueTest`, `JobLimitsTest.aJobGoesAheadOfThoseThatNeedAMissingSite`, `JobMemoryTest.aFewSmallJobsGoAheadWhileJobsThatWaitForASiteHoldEverything`
and `OutageTest.onlyTheDatasetsOfAMissingSiteAreUnavailable`. In the tester's two runs the sum now ends a second after it is sent.

**Cost.** Up to twice as many jobs have threads during an outage, and run together after it until enough have ended. Jobs may hold 3/64 of the heap more.
Each script is compiled once more. No format or protocol changes.

## What remains

A waiting job cannot give up its memory without giving up its attempt. So a large job can still wait for memory that such jobs hold, as it can for a long job's (H18).
If a second outage begins during the first, and holds up the jobs in all the lent places, further jobs wait: the limit on threads comes first (H26).
A script that computes a dataset's name may read any, and so counts as needing every site.
