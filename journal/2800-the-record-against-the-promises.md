# The record of 200 analysts against the promises

Component: testing. Status: record.

An independent model-run check recorded what clients sent and got back from 5d4a73b1, while nodes were killed, paused, cut off, restarted and given old or empty disks. Its checker caught 21 of 21 doctored records.

| Sites | Analysts | Jobs | Faults | Worst error |
|---|---|---|---|---|
| 17 | 200 | 420 | 11 | 3.1e-11 |
| 4 | 40 | 814 | 20 | 2.1e-11 |
| 17 | 200 | 458 | 27 | 2.6e-11 |

The records broke no promise. Of 163 promises, 81 held as far as they were checked, many only in part, and 72 were not checked. Ten were broken by scripts of their own:
[T16](2516-T16-an-old-policy-comes-back-from-the-ledger.md), [T17](2517-T17-a-later-lender-fails-a-resumed-job.md) and [T18](2518-T18-waiting-jobs-keep-their-room.md).
The large runs saturated their five cores, so they say little of timing. None had a suspension, an outage of 120 s or sites with approvals.

## Leads that nobody has followed

- With 200 jobs that each ask for dozens of X'X, a healthy site sent no heartbeat for 30 s, and for over 62 s on shared cores. Beats queue behind steps on the link's one thread, which one dump showed blocked in `MomentService.fits`.
- By reading: a full queue of builds gives `TOO_LARGE` and not "busy". Attempts that stay queued under a new leader drop out of the beats, and can lose their version. A submission that is sent again is planned before its `request_id` is looked up.
- From the test of the clients, each seen once: a `request_id` with a stricter `tolerance` returns the looser job; a library's `where=paid` counts missing flags as true; a script compares a date inside `ifelse` or `cbind` with a bare number.
- From the test of the operator's tools, by reading: a second `record-loss` from one backup may use line numbers again, and four queued publications may block `/health`.
