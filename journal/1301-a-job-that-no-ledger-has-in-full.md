# L1: a job that no ledger has in full

Component: ledger. Status: current.

Found by a second reader, in [1210](1210-transfers-that-never-ended.md).

**How it showed.** The only coordinator that had a result lost its disk while it gave it to the others. The job answered 503, which means "try again", until it expired.

**Cause.** The pieces that had come made a completed job without a report, and nothing ever ended that state.

**Fix.** When every coordinator has the same digest, and a job is partly restored in it, nobody has the rest. That job is then
[given up](1300-an-unfinished-job-that-one-ledger-knows.md), and fails as `INTERNAL`. Its plan answers 404 if that had not come either. A majority is not
enough, since the coordinator that is away may be the giver. Until it is back, or has been replaced by an empty one, the answer stays 503.

**Test.** `StateComparisonTest.aJobThatNoLedgerHasInFullFails`.

**Cost.** A job that was listed as completed becomes a failed one. Its result is gone by then, with the only disk that had it.
If that disk is later restored from a backup, the failure stands, and the result is only in `damaged-N`.
