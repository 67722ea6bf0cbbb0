# A second reading

Component: testing. Status: record.

`0124` read part of the code. This reading followed an iteration through the API, the jobs, the driver, the federation, the
protocol and the gateway. It also took in the command, the Python client, the store, the boundary log, the language's
operators and built-ins, and this journal. It left out most of the scan, the gate, the ledger, the planner's rules, `site-spark` and
`verification`. Nothing was timed.

## Faults

Each had a test that failed first.

| Fault | Now |
|---|---|
| One `OutOfMemoryError` ended the thread that sends heartbeats and dials, or the boundary log's writer. The node lived on, silent for good | Both carry on |
| `eigen` judged symmetry against the largest cell. Beside 1e10, a block with 2 on one side and 5 on the other was averaged and decomposed | A cell is judged by its own row and column, down to 1e-13 of the largest |
| `token revoke` missed a line with a tab in it, which the coordinators accept | It reads lines as they do |
| The authority's certificate ran out with the first nodes', so none could be renewed | It lasts ten years |
| Outputs named `a/b` and `a_b` were saved to one file | The second gets a number |
| A reload of the console lost the sign-in once its coordinator no longer led | `0123` |

The first was provoked only in tests. No run is known to have met it.

## Where the way doubled back

- `Evaluator` lay in `site.scan` and called `site.moments`, which rides the scan. It moved up into `site.executor`. An interface
  in `scan` would also have quieted the rule against circles, but would have had one implementation and hidden the call.
- A round trip reached up into `Hub` and `PinnedSites` for its errors. They are in `Mishaps`.
- A site's `Session` was the conversation and also every step's way to its reply. That half is `Steps`.

## What was written twice

Four riders each passed on the cost of reading their rows (`MomentRider`). Six caches each evicted by hand (`Lru`). The command built
its own trust store (`Credentials.trusting`).

Caffeine does not replace `Lru`, for the reason in `0124`. Four caches stay as they are, since they evict only between
round trips, or must give something back when they do. A search for names that occur only once found no dead code.

## A new operator

`CONTRIBUTING.md` says that the compiler lists what a new `UnaryOp` must handle. That was not so for the list of operators
that jump, from which the accuracy check learns where rounding can decide a row (`0131`). A `default` took any new one for
smooth. The list is now an exhaustive switch beside the operators. The defaults that remain give the slow kernel, a name, or the cautious answer.

## Wrong guess

That the search for repeated lines would lead the way. It found the riders and nothing else of use. The caches shared no six lines.

## A third reading

It began with what was newest: the shared scan's threads and `Muster`, the convoys, and the check that vouches for earlier answers
(`81cf1b6`). It went on to admission, direct reads, the workers' copies and balance, the ledger's table, probation, mending and
replication, the gate's rules, certificates and suppression, the parser, the element-wise kernels, `Descent`, the scouts, and the
rules that move weights. It left out the language's machine, the Gram and product kernels, the row compiler, `site.moments`, the gate's
audits of tables, most of the planner's rules, and Spark's driver. Nothing was timed.

Each fault had a test that failed first. No run is known to have met any.

| Fault | Now |
|---|---|
| A job read rot, and its coordinator then stood still for over three minutes. The site let the lease lapse, and with it the note that it had given unverified answers. A table that it knew to be sound then vouched for them, and the job ended unchecked | An attempt that comes back without a lease counts as having had unverified answers |
| One `OutOfMemoryError` ended the thread that takes up tenures. Raft's leader stayed the leader, and served nobody | It takes up another |
| The same ended a worker's pulse or its restocking | Both carry on |
| Any other `Error` at the end of a lap ended a scan thread, and the ride never completed. A fault in a mapped file may be reported that late | The ride fails, as it does during a lap |

A restart and a retried step let no rot through. A start checks every table, and a retry waits for a check of its own. The limit in
`0144` stands. No lost wake-up was found in the scan or the convoys.

CRC-32C was written out five times, and is now `Checksum`.

Seen and left:

- `for (i in seq(1, by = 2, to = 9))` takes the operands by position, whatever their names.
- The loops in `Departures` and `PeerPort`, and a scan thread between two blocks, still end at an `OutOfMemoryError`.
- `Replica.witnessOf` serves only a test.
