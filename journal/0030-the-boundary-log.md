# Two copies on disk before each release

Component: operations. Status: current.

**Problem.** Every release needs a line on disk first, in two copies, at about 500 lines a second for each site.
Readers may open the files at any time, so they can hold only whole lines. That rules out preallocation.

**Decision.** One thread writes whatever gathered during its last sync to both copies, and syncs each. There is
no timer. Callers hash their own payloads, and get a `Logged`, which only the log can make. A write that fails is
cut off both copies and nothing is sent; the next one tries again.

**Measured.** Seventeen logs in one process, 500 lines a second each, payloads of 3,300 bytes, on ext4.

| Lines arrive | Lines in a commit | Median wait | p99 | CPU for a line |
|---|---|---|---|---|
| evenly | 1 | 1.0 ms | 2.0 ms | 190 µs |
| 20 at a time | 10 | 1.0 ms | 2.0 ms | 40 µs |

The first row suggested a timer, to force larger groups. But jobs that share a pass finish together. With 80
logistic jobs on 14 lenders and 210,000 rows, 138,000 lines went in 18,300 commits. The logs' threads used 7.2 of
the lenders' 268 CPU seconds, and 7.8 of 384 in the cold run before it. So there is no timer. The burst was not
timed without the log.

**The last line.** A hash chain vouches for every line but the last. So each line also ends in a CRC of its own,
which shows an edit or a torn write, and an orderly stop leaves a seal with the head, which shows a dropped line.
Neither stops a forger, who can compute both. Only the anchor at the coordinators does, up to the line it names.

**At start** the copies are merged line by line, so two copies that are damaged in different places mend each
other. What is cut off is kept beside the file. A line that is lost from both, before the end, stops the site.

**Tried on running clusters.**
- With a limit on file size, standing in for a full disk, a site went silent, its log still passed the audit,
  and it came back within 3 s of the limit being lifted.
- Under 30 jobs, one lender published a version, was killed, and lost its folder, while 2 MiB of another's table
  were overwritten. All 30 completed in their first attempt, on the versions they had pinned, within 2e-16 of an
  undisturbed run. The first lender's log kept all its 5,050 lines.

**Limits.** Until `0290` nothing was ever deleted, and a start compares the two copies whole. A reader can catch the last line
half written, for the length of one `write`; the audit reads again. A copy that is deleted while the site runs is
restored only at the next start.
