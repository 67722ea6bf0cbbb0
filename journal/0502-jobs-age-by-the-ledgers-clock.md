# Jobs age by the ledger's own clock

Component: ledger. Status: current.

**Bug L2.** One leader's wall clock jumped by 31 days, one job ended, and all three coordinators forgot every result.

**Cause.** The entry that ended a job carried the leader's wall time, and every replica expired jobs by it.

**Fix.** The ledger has a clock that only `Command.Age` moves. A leader adds one minute each time that its monotonic clock
has moved by a minute or more, so no jump of either clock is worth more than one tick. Wall times are only shown.

Entries from before the first `Age` are applied by the old rule. They must add up to the state that they gave then: a job
that reused a forgotten request id would otherwise be dropped as a repeat. Every term begins with an `Age`.

**Test.** `RetentionTest`, which also reads a snapshot in the old format. `JobTableTest` keeps the old rule's test.

**Cost.** A new kind of entry and two new fields in a snapshot, so the protocol's version is 3. Time without a leader, and
the last part of a minute of each term, do not count, so jobs are kept a little longer. Those that had ended before the
upgrade are kept for 30 days from then.
