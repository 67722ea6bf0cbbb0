# L1: ledgers that differ give each other their results

Component: ledger. Status: current.

What [0922](0922-coordinators-compare-their-jobs.md) left.

**How it showed.** An earlier release had spread a wrong state to two ledgers. They outvoted the right one, which was set aside with results that only it
had. If all three differed, nothing was done or said.

**Cause.** We looked for the right ledger, and nothing on the disks tells which that is. But that need not be known. A job
that has ended in any ledger was really run, and its analyst may have been told so.

**Fix.** Before an outvoted coordinator stops, it asks the others which of its ended jobs they lack (`ResultTransfer`). It has the leader commit those
piece by piece, as `Restore` entries, and stops only when the others have applied them. Three that all differ do the same for each other, and log an error.
A `Restore` adds nothing where the piece is already there, so a transfer that breaks is simply repeated.

- A job that has ended in another way at the receiver stays as it is there. One that is still running there ends.
- If the request id has been used again since, the later job keeps it, and the restored one is found by its own id.

**What remains.** A job that has not ended, and that only the outvoted ledger knows, is still set aside with it. It looks exactly like a submission that a
deposed leader never got committed, which must not run. What no ledger holds any longer cannot be brought back.

**Tests.** `StateComparisonTest.aResultThatOnlyOneLedgerStillHasIsKept` and the one after it, and four in `JobTableTest`.
The unfinished job [now fails by name](1300-an-unfinished-job-that-one-ledger-knows.md).

**Cost.** A new kind of entry and two new calls between coordinators, in protocol version 3. None occurs while the ledgers agree. An odd ledger serves for as
long as its transfer takes. A restored job is kept for another 30 days, and asking for it gives an error until its last piece has come.
