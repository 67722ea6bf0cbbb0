# L1: coordinators compare their jobs

Component: ledger. Status: current.

**How it showed.** A ledger that an earlier release had fed entries which never committed, and that had since taken a snapshot over them, looked sound for ever.

**Cause.** Raft compares logs, and takes the state under a snapshot on trust.

**Fix.** At each `Age` entry, which is written at every election and once a minute, each coordinator keeps a `StateDigest` of its jobs, and asks the others for theirs.
One whose digest differs from that on which a majority agrees, for the same entry, stops. Its next start moves the ledger to `damaged-N`, and it is filled like an empty disk.

The digest covers each job's id, analyst, request id, attempt and outcome, and its documents' lengths and checksums. All these follow from the log alone, in this release and the one before.
Even a false alarm would lose nothing: two others have just answered, the mark keeps this one from voting until it has caught up, and the folder is only renamed.

**What cannot be mended.** A wrong state may have reached a second ledger, in a snapshot. Either side then has jobs that the other lacks, both have the same terms and
indexes, and the entries that told them apart are gone. Two wrong ledgers and a right one look exactly like two right ones and a wrong one, so no rule picks the right
side in both. We follow the majority, which is right after a single fault. Joining the two states would bring back submissions that were never accepted, under request ids
that have since been used again. With all three wrong there is nothing to compare. An odd leader may also answer from its wrong state for the second or two before it is found out.
If it led under the earlier release, it may have completed a job that only it knew of. That result, too, is then only in `damaged-N`.

[Results are now kept all the same](1111-ledgers-that-differ-share-their-results.md).

**Tests.** `StateComparisonTest`.

**Cost.** One hash of all rows a minute, beside the thread that applies entries. A new call between coordinators, in protocol version 3.
