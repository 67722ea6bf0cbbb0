package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the coordinators ask each other for how long their settings keep an ended job. */
public final class PeerRetentions {
    private static final Logger LOG = LoggerFactory.getLogger(PeerRetentions.class);

    private final Map<String, PeerClient> peers;
    private volatile byte[] own = new byte[0];

    PeerRetentions(Map<String, PeerClient> peers) {
        this.peers = peers;
    }

    /** Until this is called, the peers get no bytes, and take that for no answer. */
    void show(Duration kept) throws IOException {
        own = LedgerEntry.JSON.writeValueAsBytes(kept.toMillis());
    }

    /** By the names of the peers that answer now. */
    Map<String, Duration> askPeers() {
        Map<String, Duration> answers = new HashMap<>();
        peers.forEach((name, peer) -> {
            try {
                answers.put(
                        name,
                        Duration.ofMillis(
                                LedgerEntry.JSON.readValue(peer.call(PeerCall.RETENTION, new byte[0]), long.class)));
            } catch (IOException e) {
                LOG.debug("{} could not be asked for its retention", name, e);
            }
        });
        return answers;
    }

    byte[] answer() {
        return own;
    }
}
