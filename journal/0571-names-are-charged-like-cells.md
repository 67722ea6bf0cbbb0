# Names are charged like cells

Component: jobs. Status: current.

**Bug H1.** A script gave its outputs long names for their rows, and exhausted the heap of each leader in turn.

**Cause.** The count of a run's memory saw a matrix's cells and not its names. A job's report was spelt out as JSON before its
size was checked. And a job that had filled one leader's heap was carried on by the next, up to 20 times.

**Fix.** `Footprint` counts names, and those that can outgrow their operands are reserved before they are made. The outputs'
names have a limit, checked at each `write`. Documents are written to a stream that stops at its limit. No job may be charged more than
five eighths of the heap: on a small heap, a job within its own limits could overdraw until the heap was full.

For whatever may still be uncounted: a job whose thread meets a full heap fails as `LIMIT_EXCEEDED`. If that cannot be
recorded within a minute, the ledger is stuck and the node exits. If the error kills another thread first, the coordinator
waits 5 s before it exits, so that the job can meet the error too. Leaders that die of anything else are not held against it.
A job that kills a leader without meeting the error itself is still stopped only by the limit of 20 leaders.

**Test.** `MemoryOfNamesTest`, `JobLimitsTest` and `FatalErrorsTest`.

**Cost.** A name counts as 32 bytes and twice its length, so a column with names holds a fifth as many rows as one without.
A job that meets a heap which another has filled fails too, as it did before, but under a name.
