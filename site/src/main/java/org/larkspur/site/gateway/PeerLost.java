package org.larkspur.site.gateway;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;

/** The refusal {@link Refusal#PEER_LOST}, with what the coordinator needs in order to time the outage. */
public final class PeerLost extends CompletionException {
    private final transient Optional<Duration> silence;

    /** @param silence for how long the peer had not been heard by the end, if it was heard at all in this try */
    public PeerLost(Optional<Duration> silence) {
        super(Declined.because(Refusal.PEER_LOST));
        this.silence = silence;
    }

    public Optional<Duration> silence() {
        return silence;
    }
}
