package org.larkspur.coordinator.federation;

import java.time.Duration;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;

/** Counts what has come from a site on one link. The site is told, so that it can see when what it sends is stuck. */
final class Arrivals {
    private final AwakeClock clock;
    private long messages;
    private long reads;
    private long lastReadAt;

    Arrivals(AwakeClock clock) {
        this.clock = clock;
    }

    synchronized void countBytes() {
        reads++;
        lastReadAt = clock.nanos();
    }

    synchronized void countMessage() {
        messages++;
        countBytes();
    }

    synchronized boolean anyWithin(Duration span) {
        return reads > 0 && !clock.hasPassed(span, lastReadAt);
    }

    synchronized Wire.Receipt receipt() {
        return Wire.Receipt.newBuilder().setMessages(messages).setReads(reads).build();
    }
}
