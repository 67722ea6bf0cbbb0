package org.larkspur.coordinator.federation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.protocol.Wire;

/**
 * A site's rates: the best of its recent heartbeats. Anything worse is queueing or a cold start, and one such figure
 * would mislead every plan made at that moment. What a site has not measured, or reports as nonsense, stays as it was.
 */
final class Measurements {
    private static final int SAMPLES = 16;

    private record Sample(double roundTripSeconds, double scanBytesPerSecond, double flopsPerSecond) {}

    private final Deque<Sample> recent = new ArrayDeque<>();
    private volatile SiteRates rates = SiteRates.ASSUMED;
    private volatile long memoryUsedBytes;

    synchronized void record(Wire.Heartbeat heartbeat, long roundTripNanos) {
        if (recent.size() == SAMPLES) {
            recent.removeFirst();
        }
        recent.addLast(
                new Sample(roundTripNanos / 1e9, heartbeat.getScanBytesPerSecond(), heartbeat.getFlopsPerSecond()));
        rates = new SiteRates(
                sane(Sample::roundTripSeconds).min().orElse(rates.roundTripSeconds()),
                rates.linkBytesPerSecond(),
                sane(Sample::scanBytesPerSecond).max().orElse(rates.scanBytesPerSecond()),
                sane(Sample::flopsPerSecond).max().orElse(rates.flopsPerSecond()),
                heartbeat.getMemoryBytes() > 0 ? heartbeat.getMemoryBytes() : rates.memoryBytes(),
                Math.max(0, heartbeat.getConsumers()));
        memoryUsedBytes = Math.max(0, heartbeat.getMemoryUsedBytes());
    }

    SiteRates rates() {
        return rates;
    }

    long memoryUsedBytes() {
        return memoryUsedBytes;
    }

    private DoubleStream sane(ToDoubleFunction<Sample> figure) {
        return recent.stream().mapToDouble(figure).filter(value -> Double.isFinite(value) && value > 0);
    }
}
