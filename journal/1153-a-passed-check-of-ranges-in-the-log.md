# A passed check of ranges in the log

Component: operations. Status: current.

Follows [0770](0770-a-check-of-ranges-tells-one-bit.md).

**How it showed.** An aggregate that had passed a check of ranges was logged as `partial`, like any other. But it also tells that no row lies in the ranges, and a search
that starts wide of every row meets only one refusal. An auditor saw the same sum leave many times, and nothing else.

**Cause.** The line was made from the verdict alone.

**Fix.** Its `what` is now `partial, ranges confirmed`, and `larkspur audit` counts those lines.

**Tests.** `GatewayTest.theLogSaysWhichAggregatesAlsoPassedACheckOfRanges`, `AuditCommandTest.countsTheChecksOfRangesThatPassed`.

**Cost.** Format: a new value of `what`, and `ranges_confirmed` in the audit's JSON. Older logs are read as before. The ranges themselves are not logged.
