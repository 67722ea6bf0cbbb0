# A job was called unknown too early

Component: jobs. Status: current.

Two faults in the kept jobs of [1431](1431-jobs-kept-beside-a-replaced-ledger.md). Both were found by reading, and each could lose a result that an analyst had been told of.

**The answer came from the table alone.** A coordinator that kept an unfinished job fails it once both peers say that they have never heard of it, and it asks every 2 s.
A peer that has just started has applied nothing of its log. And once it has taken a wrong snapshot, the job is among its kept ones. Either way it said "unknown".
The failure was then committed first. An ended job never changes, so the peer found nothing to give, and deleted the real result.

| Option | Why not |
|---|---|
| Answer "known" for such a job | The asker deletes its copy, though the peer's may turn out never to have been committed |
| Ask only once all three digests agree | A digest is made at each election and once a minute, so the job would be missing for that long |
| **Give no answer while the job is in the unapplied log, or whole in a batch** | Chosen. The asker tries again, and no message changes |

Two coordinators cannot wait for each other, since each gives its whole jobs before it asks about the others. The answer takes its turn with appends and snapshots, so no job moves between the two looks.

**A batch was deleted though one of its results could not be read.** A read can fail for a moment, as when too many files are open. The batch now stays, and is offered again.
The price is that a batch which is really damaged is logged every 2 s, and holds up the answers above, until the operator moves it away.

**Tests.** `StateComparisonTest.aJobIsNotCalledUnknownWhileItsResultIsInTheLogOrKept`, and the one after it. The race itself lasts about 2 s and has no test: the first checks the answer on which it turned.
