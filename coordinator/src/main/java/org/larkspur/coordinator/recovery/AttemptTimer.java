package org.larkspur.coordinator.recovery;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Divides one attempt's time among the phases that it goes through. Any thread may read it. */
final class AttemptTimer {
    enum Phase {
        SUSPENDED,
        PLANNING,
        LINKS,
        SCANNING,
        CHECKING,
        COMPUTING
    }

    private final LongSupplier nanos;
    private final Map<Phase, Double> seconds = new EnumMap<>(Phase.class);
    private Phase phase = Phase.PLANNING;
    private double linkSecondsLeft;
    private long countedTo;

    AttemptTimer(LongSupplier nanos) {
        this.nanos = nanos;
        this.countedTo = nanos.getAsLong();
    }

    void begin(Phase next) {
        begin(next, 0);
    }

    /** @param linkSeconds so much of the phase, at most, counts as time on the links */
    synchronized void begin(Phase next, double linkSeconds) {
        count();
        phase = next;
        linkSecondsLeft = linkSeconds;
    }

    synchronized TimeSpent read(double queued) {
        count();
        return new TimeSpent(
                queued + of(Phase.SUSPENDED),
                of(Phase.PLANNING),
                of(Phase.LINKS),
                of(Phase.SCANNING),
                of(Phase.CHECKING),
                of(Phase.COMPUTING));
    }

    private double of(Phase any) {
        return Math.rint(1000 * seconds.getOrDefault(any, 0.0)) / 1000;
    }

    private void count() {
        long now = nanos.getAsLong();
        double passed = (now - countedTo) / 1e9;
        double onLinks = Math.min(passed, linkSecondsLeft);
        seconds.merge(Phase.LINKS, onLinks, Double::sum);
        seconds.merge(phase, passed - onLinks, Double::sum);
        linkSecondsLeft -= onLinks;
        countedTo = now;
    }
}
