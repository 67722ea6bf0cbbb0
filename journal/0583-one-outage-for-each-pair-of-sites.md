# One outage for each pair of sites

Component: joins. Status: current.

Bug H13.

**How it showed.** With one lender's way to a partner down, 56 of 60 jobs had not ended after 150 s, and a product of two other sites waited behind them.

**Cause.** A build kept its places at both sites through all its tries, and began its own two minutes only once it had them.

**Fix.** Places are held for one try. `PeerOutage` has one clock for each pair. While it runs, one build tries the link, and the others wait with no places.
If a try that begins after 120 s cannot connect, all of them fail. The coordinator shortens the sites' wait for a connection so that this is before 130 s.
Builds that are in a try when the link fails keep their places until the sites notice: 15 s if they were connecting, and up to 60 s if it goes silent.
A site that was itself away held up its partner in the same way. Its builds now lose their places once its heartbeat is late, and take none until it is back.

**Tests.** `PeerOutageTest`, `BuildPlacesTest`, and the first of `joined/test_links.py`.

**Cost.** After an outage the pair's other builds wait up to 40 s for the first. A new leader starts the clock again. Protocol: `Deal.connect_millis`.
