package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Makes a replicated ledger that replaces another outrank it. Raft takes the log with the later term for the right one, and the
 * terms of the ledger that was given up are unknown. So before it serves, the leader stores a term beyond them. Its followers then refuse
 * earlier terms, and whoever wins the next election goes on by the same consent.
 */
final class NewHistory {
    /** Absent or 0, unless a new history has been ordered and has yet to serve. */
    private static final String KEY = "ledger/new-history";

    /** Beyond any clock, and far from overflow in microseconds. */
    private static final long HIGHEST_FENCE = Long.MAX_VALUE / 4000;

    private final Replica replica;

    NewHistory(Replica replica) {
        this.replica = replica;
    }

    /** The time in microseconds is beyond the terms of earlier histories, however many they have skipped. */
    static long termBeyond(long knownTerm) {
        return Math.max(
                knownTerm + StartupCheck.TERMS_SKIPPED_AFTER_A_LOSS,
                TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
    }

    boolean isOrdered() {
        return orderedTerm() > 0;
    }

    /** For every coordinator, whether it leads or not. */
    void refuseEarlierTerms() {
        if (isOrdered() && replica.hasCaughtUp()) {
            replica.recoveryGuard().refuseTermsBefore(orderedTerm());
        }
    }

    /**
     * For a leader whose ledger gives up another. If its term is too early, it orders a later one.
     *
     * @param byConsent false after a restore, which has chosen a term already
     */
    boolean mayServe(boolean byConsent, Collection<Optional<SiteReport>> reports)
            throws IOException, ExecutionException, InterruptedException {
        long own = replica.info().getCurrentTerm();
        long ordered = orderedTerm();
        long least = Math.max(byConsent && ordered == 0 ? termBeyond(own) : ordered, termBeyondFences(reports));
        if (own <= least && least > ordered) {
            replica.append(new LedgerEntry(replica.machine().table().term(), order(least), Map.of()))
                    .get();
        }
        return own > least;
    }

    /** Once the ledger shows the loss. An order that stayed would count as consent to a later one. */
    void finish(LeaderTerm held) {
        if (isOrdered()) {
            held.commit(order(0), Map.of());
        }
    }

    /**
     * Whether a leader whose log contradicts this one's has replaced it: an operator has had terms skipped, or a site has followed a
     * leader that this ledger does not know. Old disks gain terms too, by elections alone, while the sites refuse them.
     */
    boolean isReplacedBy(long leadersTerm, Collection<Optional<SiteReport>> reports) {
        JobTable table = replica.machine().table();
        return leadersTerm - table.lastEntry().getTerm() > StartupCheck.TERMS_SKIPPED_AFTER_A_LOSS / 2
                || reports.isEmpty()
                || reports.stream().flatMap(Optional::stream).anyMatch(report -> report.fence() > table.term());
    }

    /** A fence is the time in milliseconds at which a leader began to serve. Unlike this machine's clock, it never goes back. */
    private static long termBeyondFences(Collection<Optional<SiteReport>> reports) {
        return reports.stream()
                .flatMap(Optional::stream)
                .mapToLong(SiteReport::fence)
                .filter(fence -> fence < HIGHEST_FENCE)
                .map(fence -> TimeUnit.MILLISECONDS.toMicros(fence + 1))
                .max()
                .orElse(0);
    }

    private long orderedTerm() {
        return ByteBuffer.wrap(replica.machine().table().valuesWithPrefix(KEY).getOrDefault(KEY, new byte[Long.BYTES]))
                .getLong();
    }

    private static Command.Put order(long raftTerm) {
        return new Command.Put(
                KEY, ByteBuffer.allocate(Long.BYTES).putLong(raftTerm).array());
    }
}
