# G21: an empty or abandoned ledger displaced the real one

Component: ledger. Status: current.

**Found by** an independent model-run test of the operator's tools, in two ways. Each left the completed jobs only in `damaged-1`.

- Three coordinators started without their disks, and refused to serve. The disks were mounted one at a time, and each real ledger gave way to the empty one.
- A consortium began anew. One coordinator came back on its old disks, was elected, and the other two gave way.

**Cause.** Raft orders logs by term, which means nothing between two histories. The empty ledger gained a term with each election, though it served nobody, and one that was begun anew started from zero.

**Fix.** A coordinator with an empty log does not stand for election until the sites have had 6 s to connect, nor if one has served another ledger. Meanwhile it votes for no log that has entries, since the first disk to be mounted may be the one that lagged.
With `accept-loss`, and in a restore, Raft's term starts at the time in microseconds. Milliseconds would not do: `go-on-without` skips a million terms, which would be 17 minutes.

An independent model-run test of this fix found that disks which were put back with `accept-loss` kept their low term. Consent now raises it whatever the log holds, but only before an election.

**Cost.** The first election of a new consortium of three comes up to 6 s later, and an election's timeout.

**What stays.** If no site connects in those 6 s, the empty ledger elects a leader as before, in a low term that later consent does not raise. Waiting for every site would close that, but a new consortium would then have no leader until all had connected.
An id for each ledger was not taken: it tells that two differ, and not which is right.

**Tests.** `NewLedgerTest`.
