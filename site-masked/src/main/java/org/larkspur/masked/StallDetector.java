package org.larkspur.masked;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.RowStream;
import org.larkspur.protocol.link.AwakeClock;

/**
 * Tells whether this site is stuck in a try. Its peer cannot, since it hears the same keep-alives from a site at work.
 * One thread asks.
 */
final class StallDetector {
    /** No limit on a try or a pass, but on the time between two blocks of rows or two messages. */
    private static final Duration LONGEST = Duration.ofMinutes(10);

    /** @param transfers the reads and writes on the try's connections, apart from keep-alives */
    private record Progress(long scannedBytes, long rowsRead, long transfers) {}

    private final AtomicLong rowsRead = new AtomicLong();
    private final AwakeClock clock;
    private Progress last = new Progress(0, 0, 0);
    private long movedAt;

    StallDetector(AwakeClock clock) {
        this.clock = clock;
        this.movedAt = clock.nanos();
    }

    /** The same rows, each of which counts as progress. */
    RowStream counting(RowStream rows) {
        return new RowStream() {
            @Override
            public int advance() {
                int count = rows.advance();
                rowsRead.addAndGet(count);
                return count;
            }

            @Override
            public double[] values(int root) {
                return rows.values(root);
            }

            @Override
            public Optional<Refusal> refusal() {
                return rows.refusal();
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    /**
     * A site that waits for its peer is not the one that is stuck.
     *
     * @param scannedBytes for any job while the try's own pass may be waiting its turn, and otherwise zero
     */
    boolean isStuck(List<PeerConnection> lines, long scannedBytes) {
        Progress now = new Progress(
                scannedBytes,
                rowsRead.get(),
                lines.stream().mapToLong(PeerConnection::transfers).sum());
        if (lines.stream().anyMatch(PeerConnection::waitsForPeer) || !now.equals(last)) {
            last = now;
            movedAt = clock.nanos();
        }
        return clock.hasPassed(LONGEST, movedAt);
    }
}
