# A cold coordinator is slow to accept a burst

Component: scan. Status: current.

**Problem.** A submission is planned before it is accepted. Three bursts of 200 at a fresh coordinator took 7.4,
3.4 and 2.3 s until the last 202. In the first, planning took 14 CPU seconds, TLS and HTTP 5.6, and the ledger's
threads about 1. The first guess had been the syncs.

**Measured.** The first burst after a start, 200 logistic scripts on fresh connections. One run each, with a load
average of 96 to 126 on 32 cores, so the CPU seconds say more than the times. TLS and HTTP include 200
cancellations.

| Warm-up at start | Planning, CPU s | TLS and HTTP, CPU s | Median 202 | Last 202 |
|---|---|---|---|---|
| None | 29.0 | 5.2 | 5.2 s | 6.6 s |
| 240 plans and 240 handshakes (`81beb93`) | 5.1 | 5.0 | 3.8 s | 4.6 s |
| 240 plans | 4.8 | 4.4 | 3.0 s | 4.4 s |

**Decision.** Plan a made-up script on a made-up catalog, on one thread, while the sites connect (`WarmUp`). It
took 5 to 7 s there, and nothing waits for it.

**What failed.** Warming TLS saved nothing. Three quarters of the samples in TLS were the P-384 key exchange, which that
client's OpenSSL offers first and Java's does not. The server could insist on X25519, at the price of a round
trip and of clients whose policy is P-384. It does not. A client should keep its connection open.

**Open.** The same measurement on a quiet machine.

**Since.** `0091` warms whole jobs and P-384, and rehearses a script once.
