package org.larkspur.site.gateway;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.masked.KeepAlives;

/** For how long this site has failed to reach each peer, whichever coordinator asked it to. A new leader counts on from there. */
final class UnreachedPeers {
    /** A try waits no longer for a connection. One that took longer was held up by something else. */
    private static final Duration TO_CONNECT = Duration.ofSeconds(15);

    /** A change of leader, and a try. With no failure for so long, nothing is known of the link. */
    private static final Duration LAPSES = Duration.ofSeconds(30).plus(TO_CONNECT);

    private record Outage(long since, long lastFailure) {}

    private final AwakeClock clock;
    private final Map<String, Outage> outages = new HashMap<>();

    UnreachedPeers(AwakeClock clock) {
        this.clock = clock;
    }

    long now() {
        return clock.nanos();
    }

    /** Counts a try that has just failed, and returns how long the outage has lasted. */
    synchronized Duration lost(String peer, long begun, PeerLost lost) {
        long now = clock.nanos();
        outages.values().removeIf(outage -> clock.hasPassed(LAPSES, outage.lastFailure()));
        long since = lost.silence()
                .map(silence -> now - KeepAlives.outageWithin(silence).toNanos())
                .orElseGet(() -> outages.containsKey(peer)
                        ? outages.get(peer).since()
                        : Math.max(begun, now - TO_CONNECT.toNanos()));
        outages.put(peer, new Outage(since, now));
        return Duration.ofNanos(now - since);
    }

    /** For a try in which the peer may have been heard. */
    synchronized void forget(String peer) {
        outages.remove(peer);
    }
}
