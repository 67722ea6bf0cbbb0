# A second reading of the ledger's last fixes

Component: ledger. Status: record.

A reader who wrote none of them checked [1300](1300-an-unfinished-job-that-one-ledger-knows.md) to [1306](1306-a-request-that-could-not-be-read.md).

**Torn logs.** Since [1305](1305-a-failed-read-that-cut-the-log.md) Ratis refuses a log that it cannot read to its end, so a tail that `StartupCheck` overlooked would stop every start.
None was found. A segment without a sound entry is deleted, and any other is cut after its last sound entry and named for what it holds.
`StartupCheckTest.ratisOpensTheLogWhereverItsLastWriteStopped` now stops a segment at every byte, with and without padding and under either name.
Ratis opened each of those logs once. The test gives it only six, since each takes a second.

**Changed tests.**

| Test | Verdict |
|---|---|
| `RetentionTest` | As strict. Only the assertions of displacement changed, into their opposites |
| `LoneCoordinatorTest.theDiskHoldsOnlyWhatIsRetained` | As strict: the same 100 jobs, the same ten kept, and the same limit on the disk |
| `StateComparisonTest` | The test of an unfinished job asks more than before. The expected failure no longer checked that the logs had been cut, and so could have passed without reaching its bug. It checks that again |
| `Coordinators.Node.stop` | It weakens no assertion, and fails if the port stays taken |

**Cost.** None.
