# M12: A retention ended up to a minute early

Component: ledger. Status: current.

A lead from the reading in [2808](2808-a-third-record-against-the-promises.md).

**Cause.** The ledger's clock moves a minute at a time, and a job may end just before it does. With a retention of 90 s it was forgotten at the second tick, after 60 s.

**Fix.** `retention_days` is rounded up to whole minutes, so a job may be kept a minute longer. The test is `RetentionTest.aJobThatEndsJustBeforeATickIsKeptForAllOfItsRetention`.
