package org.larkspur.site.gateway;

import java.util.Optional;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;

/**
 * Keeps the last leader's clock running. A coordinator that has restarted learns from it how old that leader's records are,
 * whatever its own wall clock says.
 */
final class LastLeaderClock {
    private final AwakeClock clock;
    private long term;
    private long offset;

    LastLeaderClock(AwakeClock clock) {
        this.clock = clock;
    }

    synchronized void hear(Wire.Beat beat) {
        if (beat.getNamesAll() && beat.getTerm() >= Math.max(term, 1)) {
            term = beat.getTerm();
            offset = beat.getSentAt() - clock.nanos();
        }
    }

    /** Empty until a leader has been heard. */
    synchronized Optional<Wire.LeaderTime> read() {
        return term == 0
                ? Optional.empty()
                : Optional.of(Wire.LeaderTime.newBuilder()
                        .setTerm(term)
                        .setNanos(clock.nanos() + offset)
                        .build());
    }
}
