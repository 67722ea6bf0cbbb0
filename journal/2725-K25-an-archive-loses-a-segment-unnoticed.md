# K25: only an audit noticed a segment that an archive had lost

Component: operations. Status: current.

**Found by** a model's review of the manual's caveats. It repeats: a site never read a segment again once it had left the log, so two archives could each lose it in turn.

**Fix.** `ArchiveScrub` reads one archived segment in each round. It copies one that is missing from another archive, and reports a gap or a damaged file through the archive's metric.
It replaces no file, since a changed one may be evidence. Cost: about 2 MB read from each archive every 10 s, so a year's segments take about a day.

**Test.** `LogArchiverTest.aSegmentThatAnArchiveLosesIsCopiedFromTheOtherOrElseReported`.

**What cannot be mended.**

- An archive's oldest segments look the same whether they were lost or deleted after their retention.
- Lines that are cut from both copies show only up to the last anchor in the ledger, which is 4 s old at most. To close that gap, each line would have to be in the ledger before its message left, and the message that carries the anchor has a line of its own.
- Whoever can rewrite the log can chain the lines after the last anchor anew. A key would not help, since the same person could read it. The anchors are the defence.
