package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this coordinator's state differs from the others' after the same entry. Raft compares only logs, so a
 * wrong state under a snapshot would last for ever. It takes a majority that agrees with itself to outvote this one.
 * The majority may be wrong, so it is first given the results that it lacks.
 */
final class StateComparison {
    private static final Logger LOG = LoggerFactory.getLogger(StateComparison.class);

    private final LedgerMachine machine;
    private final Collection<PeerClient> peers;
    private final LedgerFolder folder;
    private final ResultTransfer results;
    private StateDigest settled;
    private volatile boolean outvoted;

    StateComparison(LedgerMachine machine, Collection<PeerClient> peers, ResultTransfer results, LedgerFolder folder) {
        this.results = results;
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

    void compare() throws InterruptedException {
        StateDigest own = machine.digest().orElse(null);
        if (own == null || own == settled || outvoted) {
            return;
        }
        Map<PeerClient, String> others = askPeers();
        int agreeing = Collections.frequency(others.values(), own.text());
        if (isMajority(1 + agreeing)) {
            // Only if all agree is it certain that nobody has the rest of a job.
            if (own.partlyRestored().isEmpty() || (agreeing == peers.size() && giveUpPartlyRestored(own))) {
                settled = own;
            }
        } else if (outvotes(others.values(), own)) {
            // Asked again, since a transfer takes time, in which one of them may itself have been outvoted.
            if (giveResults(others, own) && outvotes(askPeers().values(), own)) {
                giveWay(own, others.values());
            }
        } else if (others.values().stream().filter(own::contradicts).count() == peers.size()) {
            LOG.error("no majority of the coordinators agrees on their jobs: {} and {}", own.text(), others.values());
            if (giveResults(others, own)) {
                settled = own;
            }
        }
    }

    private Map<PeerClient, String> askPeers() {
        Map<PeerClient, String> digests = new HashMap<>();
        for (PeerClient peer : peers) {
            try {
                digests.put(peer, new String(peer.call(PeerCall.DIGEST, new byte[0]), StandardCharsets.US_ASCII));
            } catch (IOException e) {
                LOG.debug("a peer could not be asked for its digest", e);
            }
        }
        return digests;
    }

    private boolean outvotes(Collection<String> others, StateDigest own) {
        return others.stream()
                .anyMatch(other -> own.contradicts(other) && isMajority(Collections.frequency(others, other)));
    }

    private boolean giveResults(Map<PeerClient, String> others, StateDigest own) throws InterruptedException {
        List<PeerClient> differing = others.keySet().stream()
                .filter(peer -> own.contradicts(others.get(peer)))
                .toList();
        try {
            results.giveUpUnknownTo(differing, own.unfinished());
            for (PeerClient peer : differing) {
                results.giveTo(peer);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("this ledger differs from the others, and cannot yet give them its results: {}", e.getMessage());
            return false;
        }
    }

    private boolean giveUpPartlyRestored(StateDigest own) throws InterruptedException {
        try {
            results.giveUp(own.partlyRestored());
            return true;
        } catch (IOException e) {
            LOG.warn("the jobs that no ledger has in full cannot yet be failed: {}", e.getMessage());
            return false;
        }
    }

    private void giveWay(StateDigest own, Collection<String> others) {
        LOG.error(
                "the other coordinators agree on their jobs, and this one differs: {} against {}", own.text(), others);
        try {
            Durable.write(folder.outvoted(), own.text().getBytes(StandardCharsets.US_ASCII));
        } catch (IOException e) {
            LOG.error("{} cannot be written, so the next start will find the same", folder.outvoted(), e);
        }
        outvoted = true;
    }

    private boolean isMajority(int coordinators) {
        return 2 * coordinators > peers.size() + 1;
    }
}
