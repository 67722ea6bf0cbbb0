package org.larkspur.coordinator.federation;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.protocol.Wire;

/** A site's rates, from its heartbeats. What it has not measured, or reports as nonsense, stays as assumed. */
final class Measurements {
    private static final int SAMPLES = 8;

    private final Deque<Long> roundTrips = new ArrayDeque<>();
    private volatile SiteRates rates = SiteRates.ASSUMED;

    /** The least of the recent round trips is the link's own: the rest is queueing, which the riders stand for. */
    synchronized void record(Wire.Heartbeat heartbeat, long roundTripNanos) {
        if (roundTrips.size() == SAMPLES) {
            roundTrips.removeFirst();
        }
        roundTrips.addLast(roundTripNanos);
        rates = new SiteRates(
                sane(Collections.min(roundTrips) / 1e9, rates.roundTripSeconds()),
                rates.linkBytesPerSecond(),
                sane(heartbeat.getScanBytesPerSecond(), rates.scanBytesPerSecond()),
                sane(heartbeat.getFlopsPerSecond(), rates.flopsPerSecond()),
                heartbeat.getMemoryBytes() > 0 ? heartbeat.getMemoryBytes() : rates.memoryBytes(),
                Math.max(0, heartbeat.getRiders()));
    }

    SiteRates rates() {
        return rates;
    }

    private static double sane(double reported, double otherwise) {
        return Double.isFinite(reported) && reported > 0 ? reported : otherwise;
    }
}
