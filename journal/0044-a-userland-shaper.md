# The local WAN is a proxy of our own

Component: benchmark. Status: superseded in part by [0300](0300-what-could-be-deleted.md).

*Superseded in part by [0300](0300-what-could-be-deleted.md): the proxy now uses blocking sockets, not a selector.*

**Problem.** The stand-in needs 80 ms and 1 Gbps on every site's link, and one 1 Gbps cap on each coordinator. Fault tests
need links that go silent. Byte counts must come from outside the sites. A burst sends about 700,000 small messages a
minute on a machine whose cores are full, so whatever does this must be cheap.

**Options.**
- netem, with a network namespace for each site. It is the most faithful, since TCP itself sees the delay. But the kernel
  that this was built on has no netem, so that path could never have been run. It also needs root. It is left out rather
  than shipped untested.
- Delays inside the nodes. Then the nodes would be counting their own bytes, and a paused node would pause its link.
- One proxy process with one selector thread. **Chosen.**

**How it shares a line.** The obvious design reads what it can, and queues it for the line. A 3 KB gradient would then
wait behind megabytes of someone's X'X. Instead a connection sends one quantum (0.25 ms of the line) at once, and pays
afterwards by waiting out its booking. Bulk data waits in the sender's socket, as it would in life. Busy connections
take turns, and a quiet one goes first.

**Measured**, at 80 ms and 1,000 Mbit/s on 32 cores with little else running. One run of each row, two of the last.

| Load | Rate | Round trip on another connection: median (longest) | The shaper's CPU |
|---|---|---|---|
| none | | 81.3 ms (83.1) | |
| one bulk flow, 280 MB | 999 Mbit/s | 81.6 ms (90.3) | 0.39 s |
| 14 bulk flows into one coordinator, 280 MB | 1,000 Mbit/s in all | 81.5 ms (82.0) | 0.58 s |
| 12,000 messages of 3.3 KB a second, for 10 s | | 80.3 ms (80.6) | 3.6 s, or 30 µs a message |

So a burst costs about 21 CPU seconds, 1% of a minute on 32 cores. An idle link is 1 ms slower than a busy one, because
a selector's timeout is in whole milliseconds and is rounded up. It is never faster than asked.

**What it does not model.** TCP ends at the proxy, so there is no slow start and no loss. Between two real machines one
connection carried 247 Mbit/s, and here it carries 999: bulk transfers are flattered. `connect` succeeds at once, even on a
cut link; the handshake's round trip is charged before the first byte instead. Flow control above TCP, such as HTTP/2's,
does feel the whole delay.
