package org.larkspur.masked;

import java.time.Duration;
import org.larkspur.protocol.link.AwakeClock;

/**
 * Tells whether this site is stuck in a try. Its peer cannot, since it hears the same keep-alives from a site at work.
 * For one thread.
 */
final class StallDetector {
    /** No limit on a try or a pass, but on the time between two blocks of rows or two messages. */
    private static final Duration LONGEST = Duration.ofMinutes(10);

    /**
     * @param scannedBytes for any job, since the try's own pass may be waiting its turn
     * @param transfers the reads and writes on the try's connection, apart from keep-alives
     */
    private record Progress(long scannedBytes, long transfers) {}

    private final AwakeClock clock;
    private Progress last = new Progress(0, 0);
    private long movedAt;

    StallDetector(AwakeClock clock) {
        this.clock = clock;
        this.movedAt = clock.nanos();
    }

    /** A site that waits for its peer is not the one that is stuck. */
    boolean isStuck(PeerConnection line, long scannedBytes) {
        Progress now = new Progress(scannedBytes, line.transfers());
        if (line.waitsForPeer() || !now.equals(last)) {
            last = now;
            movedAt = clock.nanos();
        }
        return clock.hasPassed(LONGEST, movedAt);
    }
}
