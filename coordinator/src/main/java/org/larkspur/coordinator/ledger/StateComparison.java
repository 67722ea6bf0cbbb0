package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this ledger must give way to the others: when it is damaged, or its jobs differ from theirs after the same
 * entry, which Raft would never notice. It takes a sound majority without it, or a lone coordinator's sound spare. Until
 * then it serves what it can.
 */
final class StateComparison {
    private static final Logger LOG = LoggerFactory.getLogger(StateComparison.class);

    private final LedgerMachine machine;
    private final Collection<PeerClient> peers;
    private final BooleanSupplier mayDiffer;
    private final SpareDatabase spare;
    private StateDigest settled = StateDigest.NONE;

    StateComparison(
            LedgerMachine machine, Collection<PeerClient> peers, SpareDatabase spare, BooleanSupplier mayDiffer) {
        this.spare = spare;
        this.mayDiffer = mayDiffer;
        this.machine = machine;
        this.peers = peers;
    }

    /** No bytes if this coordinator is damaged, or cannot vote: those that outvote a leader must elect the next. */
    static byte[] answer(LedgerMachine machine, boolean canVote) throws IOException {
        return canVote && !machine.isDamaged()
                ? LedgerEntry.JSON.writeValueAsBytes(machine.digest().orElse(StateDigest.NONE))
                : new byte[0];
    }

    void compare() {
        StateDigest own =
                machine.digest().filter(_ -> !mayDiffer.getAsBoolean()).orElse(settled);
        if (machine.hasGivenWay() || (own.equals(settled) && !machine.isDamaged())) {
            return;
        }
        List<StateDigest> others = askPeers();
        machine.noteSoundPeers(others.size());
        if (machine.isDamaged() && (isMajority(others.size()) || spare.isSound())) {
            machine.giveWay("its database does not hold what was written to it");
        } else if (isMajority(1 + Collections.frequency(others, own))) {
            settled = own;
        } else if (others.stream()
                .anyMatch(other -> own.contradicts(other) && isMajority(Collections.frequency(others, other)))) {
            machine.giveWay("its jobs differ from those on which the other coordinators agree");
        } else if (others.stream().filter(own::contradicts).count() == peers.size()) {
            LOG.error("no majority of the coordinators agrees on their jobs: {} and {}", own, others);
            settled = own;
        }
    }

    private List<StateDigest> askPeers() {
        List<StateDigest> digests = new ArrayList<>();
        for (PeerClient peer : peers) {
            try {
                digests.add(LedgerEntry.JSON.readValue(peer.call(PeerCall.DIGEST, new byte[0]), StateDigest.class));
            } catch (IOException e) {
                LOG.debug("a peer gave no digest", e);
            }
        }
        return digests;
    }

    private boolean isMajority(int coordinators) {
        return 2 * coordinators > peers.size() + 1;
    }
}
