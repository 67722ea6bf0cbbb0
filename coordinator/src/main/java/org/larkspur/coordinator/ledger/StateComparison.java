package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this coordinator's state differs from the others' after the same entry. Raft compares only logs, so a
 * wrong state under a snapshot would last for ever. It takes a majority that agrees with itself to outvote this one.
 */
final class StateComparison {
    private static final Logger LOG = LoggerFactory.getLogger(StateComparison.class);

    private final LedgerMachine machine;
    private final Collection<PeerClient> peers;
    private final LedgerFolder folder;
    private StateDigest confirmed;
    private volatile boolean outvoted;

    StateComparison(LedgerMachine machine, Collection<PeerClient> peers, LedgerFolder folder) {
        this.machine = machine;
        this.peers = peers;
        this.folder = folder;
    }

    /** The ledger must then stop. Its next start sets it aside, and it is filled again like an empty disk. */
    boolean isOutvoted() {
        return outvoted;
    }

    /** No bytes if this coordinator has no digest yet, or cannot vote: those that outvote a leader must elect the next. */
    static byte[] answer(LedgerMachine machine, boolean canVote) {
        return machine.digest()
                .filter(_ -> canVote)
                .map(StateDigest::text)
                .orElse("")
                .getBytes(StandardCharsets.US_ASCII);
    }

    void compare() {
        StateDigest own = machine.digest().orElse(null);
        if (own == null || own == confirmed || outvoted) {
            return;
        }
        List<String> others = new ArrayList<>();
        for (PeerClient peer : peers) {
            try {
                others.add(new String(peer.call(PeerCall.DIGEST, new byte[0]), StandardCharsets.US_ASCII));
            } catch (IOException e) {
                LOG.debug("a peer could not be asked for its digest", e);
            }
        }
        if (isMajority(1 + Collections.frequency(others, own.text()))) {
            confirmed = own;
        } else if (others.stream()
                .anyMatch(other -> own.contradicts(other) && isMajority(Collections.frequency(others, other)))) {
            LOG.error(
                    "the other coordinators agree on their jobs, and this one differs: {} against {}",
                    own.text(),
                    others);
            try {
                Durable.write(folder.outvoted(), own.text().getBytes(StandardCharsets.US_ASCII));
            } catch (IOException e) {
                LOG.error("{} cannot be written, so the next start will find the same", folder.outvoted(), e);
            }
            outvoted = true;
        }
    }

    private boolean isMajority(int coordinators) {
        return 2 * coordinators > peers.size() + 1;
    }
}
