package org.larkspur.coordinator.jobs;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.NotLeading;
import org.larkspur.coordinator.recovery.RecoveryLog;

/**
 * Stores the running attempts' recovery logs, those of many jobs in one entry of the ledger. A job that ends within a
 * second stores nothing.
 */
final class Checkpointer {
    static final Duration PERIOD = Duration.ofMillis(500);

    private static final Duration FIRST_AFTER = Duration.ofSeconds(1);
    /** An attempt risks a fiftieth of the time that it has run, so a run of two days has only some hundreds of pieces. */
    private static final int AGE_PER_INTERVAL = 50;

    private static final long MOST_BYTES_OF_ALL_LOGS = 8L << 30;

    /** Large replies would multiply the ledger's work in a burst, and a younger job loses little with them. */
    private static final Duration LARGE_REPLIES_AFTER = Duration.ofMinutes(5);

    private static final int MOST_PIECES_AT_A_TIME = 8;

    private static final class Schedule {
        final RecoveryLog log;
        final long since = System.nanoTime();
        final AtomicReference<CompletableFuture<Void>> awaited = new AtomicReference<>();
        volatile long due = since + FIRST_AFTER.toNanos();

        Schedule(RecoveryLog log) {
            this.log = log;
        }

        void awaitNextPiece() throws InterruptedException {
            CompletableFuture<Void> stored = new CompletableFuture<>();
            awaited.set(stored);
            try {
                stored.get();
            } catch (ExecutionException e) {
                throw (RuntimeException) e.getCause();
            }
        }
    }

    private final LeaderTerm leaderTerm;
    private final Map<AttemptId, Schedule> attempts = new ConcurrentHashMap<>();

    Checkpointer(LeaderTerm leaderTerm) {
        this.leaderTerm = leaderTerm;
    }

    void add(AttemptId attempt, RecoveryLog log) {
        Schedule schedule = new Schedule(log);
        log.storeIn(schedule::awaitNextPiece);
        attempts.put(attempt, schedule);
    }

    /** For an attempt that waits for an absent site: all that it has is stored now, since its leader may not outlast the wait. */
    void hurry(AttemptId attempt) {
        Schedule schedule = attempts.get(attempt);
        if (schedule != null) {
            schedule.log.storeLargeReplies();
            schedule.due = System.nanoTime();
        }
    }

    void remove(AttemptId attempt) {
        attempts.remove(attempt);
    }

    /** To be called every {@link #PERIOD}, on a thread that may wait for the ledger. */
    void storeWhatIsDue() {
        boolean hasRoom = attempts.values().stream()
                        .mapToLong(attempt -> attempt.log.storedBytes())
                        .sum()
                < MOST_BYTES_OF_ALL_LOGS;
        List<Command.Checkpoint.Piece> pieces = new ArrayList<>();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        List<CompletableFuture<Void>> awaited = new ArrayList<>();
        try {
            attempts.forEach((id, attempt) -> takeIfDue(attempt, hasRoom, awaited)
                    .forEach(piece -> {
                        if (bytes.size() + piece.length > LeaderTerm.MAX_ATTACHED_BYTES) {
                            commit(pieces, bytes);
                        }
                        pieces.add(new Command.Checkpoint.Piece(id, piece.length));
                        bytes.writeBytes(piece);
                    }));
            commit(pieces, bytes);
            awaited.forEach(stored -> stored.complete(null));
        } catch (RuntimeException | Error e) {
            // The pieces that were taken are gone, so no later one may be stored. The next term asks the sites again
            // for their replies.
            leaderTerm.end();
            awaited.forEach(stored -> stored.completeExceptionally(new NotLeading()));
            if (!(e instanceof NotLeading)) {
                throw e;
            }
        }
    }

    private static List<byte[]> takeIfDue(Schedule attempt, boolean hasRoom, List<CompletableFuture<Void>> awaited) {
        long now = System.nanoTime();
        CompletableFuture<Void> stored = attempt.awaited.getAndSet(null);
        if (now - attempt.since >= LARGE_REPLIES_AFTER.toNanos()) {
            attempt.log.storeLargeReplies();
        }
        if (stored != null) {
            awaited.add(stored);
        } else if (now - attempt.due < 0 && !attempt.log.isFilling() && !attempt.log.hasSlices()) {
            return List.of();
        }
        attempt.due = now + (now - attempt.since) / AGE_PER_INTERVAL;
        List<byte[]> taken = new ArrayList<>();
        do {
            attempt.log.takePiece(hasRoom).ifPresent(taken::add);
        } while (attempt.log.hasSlices() && taken.size() < MOST_PIECES_AT_A_TIME);
        return taken;
    }

    private void commit(List<Command.Checkpoint.Piece> pieces, ByteArrayOutputStream bytes) {
        if (!pieces.isEmpty()) {
            leaderTerm.commit(
                    new Command.Checkpoint(List.copyOf(pieces)), Map.of(Document.RECOVERY, bytes.toByteArray()));
            pieces.clear();
            bytes.reset();
        }
    }
}
