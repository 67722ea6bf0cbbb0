# Two links to each site, with wide windows

Component: jobs. Status: current.

**Problem.** A table of moments is 0.64 MB and an iteration is 3 KB. A burst sends 20 tables from each of 14 lenders
while 80 jobs iterate, all into one coordinator's 1 Gbps.

**Measured.** The real gRPC links with mutual TLS, through the local cluster's shaper (80 ms, 1 Gbps). One job iterates
while the tables flow. Three runs of each, which agreed within 4 ms, or 0.02 s in the last row.

| Sent | Window | Tables go on | They take | Rate | Slowest iteration |
|---|---|---|---|---|---|
| 14 sites, 20 tables each | 24 MiB | the same connection | 1.49 s | 970 Mbit/s | 1,489 ms |
| the same | 24 MiB | a second connection | 1.50 s | 966 Mbit/s | 84 ms |
| 1 site, 100 tables | 24 MiB | a second connection | 0.56 s | 924 Mbit/s | 83 ms |
| the same | fixed at 1 MiB | a second connection | 9.95 s | 52 Mbit/s | 90 ms |

The shaper stands in for delay and rate only. It has no loss and no slow start, so a real link will do worse. gRPC's
self-tuning window was not tried.

**Decision.** A site dials each coordinator twice. Tables, and any reply over 64 KB, take the second connection. The
two end together, so the coordinator has one event to recover from: a new session, which sends the open steps again.

**A confirmation queues behind its table.** A site that has sent a table confirms it to later jobs by its digest. The
first plan was to confirm on the fast link, and let the coordinator wait for a copy still in flight. Then it must tell
"in flight" from "lost", which takes a list of digests and a timer. On the bulk link, order answers that: a copy that
is missing when its confirmation arrives is lost, and is asked for in full. The price is that a confirmation may wait
for other cohorts' tables, at most the 1.5 s above in the burst.

**Backlog.** A small lender can build tables faster than its share of the link carries them. A link that overflows
closes, and every job on it tries again. So with 96 MiB waiting, a site answers "busy" in place of a table, and only
that job backs off. This was found by reading the code. No run has reached it.

**Since.** The backlog draws on the one account of `0108`.
