package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;

/**
 * Carries out an {@link IdChange}. A coordinator that has applied one answers to both ids until its peers have applied it too, so that
 * none is left behind for lagging. One that stays away keeps the old id, and cannot be told from a disk that was given up. For one thread.
 */
final class IdChanges {
    /** Well under the time that a leader has to take up its term. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

    private final Replica replica;
    private final OwnId id;
    private final Collection<PeerHighWaterMark> peers;
    private long begunAt;

    IdChanges(Replica replica, OwnId id, Collection<PeerHighWaterMark> peers) {
        this.replica = replica;
        this.id = id;
        this.peers = peers;
    }

    /** For a leader that does not serve. It returns once this coordinator, and every peer that keeps up, has stored the new id. */
    void make(boolean retired) throws IOException, ExecutionException, InterruptedException {
        finish();
        long term = replica.machine().table().term();
        IdChange change = new IdChange(id.current(), new LedgerId(UUID.randomUUID(), retired), term);
        replica.append(new LedgerEntry(term, change.put(), Map.of())).get();
        finish();
    }

    /** For a leader, which must not serve under an id that it is giving up. */
    void finish() throws IOException, InterruptedException {
        while (follow()) {
            Thread.sleep(BETWEEN_LOOKS);
        }
    }

    /** @return whether a change is still under way here */
    boolean follow() throws IOException {
        JobTable table = replica.machine().table();
        Optional<IdChange> pending =
                IdChange.in(table).filter(change -> change.from().equals(id.current()));
        if (pending.isEmpty()) {
            return false;
        }
        LedgerId next = pending.get().to();
        if (!id.all().contains(next)) {
            // Peers take the new id for good on this word, so no power cut may undo the change here.
            replica.machine().takeSnapshot();
            id.beginChangeTo(next);
            begunAt = System.nanoTime();
        }
        // A leader goes last, so that no peer can forget the change once it serves.
        Predicate<List<LedgerId>> isReady =
                replica.info().isLeader() ? List.of(next)::equals : ids -> ids.contains(next);
        if (table.term() > pending.get().lastTerm()
                || System.nanoTime() - begunAt > PATIENCE.toNanos()
                || peers.stream()
                        .allMatch(peer ->
                                peer.ask().map(PeerReport::ids).filter(isReady).isPresent())) {
            id.take(next);
            return false;
        }
        return true;
    }
}
