# 8961: A second cut of the operators' pages

Component: testing. Status: record.

Eleven pages went from 19843 words to 18593. **The aim was 3,500 fewer, and was missed.** What remains is mostly privacy caveats, formats, recovery procedures and the tables that tests compare with the code.
A larger cut would have to drop some of those, or move them out of the manual.

| Page | Before | After |
|---|---|---|
| security | 6092 | 5772 |
| operations | 3116 | 2866 |
| data | 1831 | 1789 |
| publishing | 1713 | 1645 |
| access | 764 | 750 |
| settings | 1454 | 1445 |
| metrics | 791 | 778 |
| api | 1356 | 1261 |
| ledger | 1006 | 968 |
| recovery | 768 | 496 |
| workers | 952 | 823 |

## What was wrong or missing

- security: a site's catalog also has its views' dates, its cut points, whether it needs approvals, and its terms for masked exchange and linking (`CatalogAnnouncement`). A lying site can stop the coordinators ([8502](8502-a-snapshot-with-memory.md)).
- api: 409 answers any other field of a reused `request_id`, not only another script.
- The changelog of 0.4.0 listed a fix of linking, which 0.3.0 lacked, and said that weights of evidence may merge levels by risk, which no longer holds. A gain of a third was measured against an unreleased build. Five upgrade steps stood among the fixes.

## Facts that left the manual

- **The gate.** A branch that is summed, kept or used with another column before the two are joined is a filter again. So is `x * (x > 0)` on a stored column, unless it is added to something.
  A table of moments may withhold a cell in which only 50 to 99 terms differ from the commonest. A list of groups divides no interval with under about 1% of the rows. The bins of `c` and `log(c)`, or of `c / d` and `d / c`, have the same rows.
- **Stored replies.** A logistic iteration on 400 columns takes 13 KB, and a large table that the sites cache is not stored. A site that hears no leader keeps its last reply for two minutes, or 30 s if the attempt has vectors.
  Each reply is filed under its request's hash. Leaders number their tries apart, from 1 and from 100,001, so a late reply matches no open request. A wait or a resumption counts as a new leader.
- **Suspension.** A job yields if its analyst keeps another running, and still holds more or the waiting analyst holds nothing. At the end of a slice it yields to an analyst who holds less and has waited 30 s.
  One that awaits a slow site yields if it holds over twice the others' share, but not to a lower priority.
- **Storage.** The ledger keeps parts of 128 KiB or more as files, and checks all hashes on reading and in the background. A version's copy in `mark_dir` is on disk before it is served. A line of the boundary log takes 545 bytes. A node tries a taken port for two minutes.
- **Workers.** The gateway resizes shards so that workers finish together. Half the loss from linear speed is extra work, and half is waiting. Filling 16 workers with 504 million rows would take an hour at 10 Gbps.
