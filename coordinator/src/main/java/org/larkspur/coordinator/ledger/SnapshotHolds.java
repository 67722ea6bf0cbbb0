package org.larkspur.coordinator.ledger;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The followers that are catching up from the latest snapshot. The next one would delete its files, and the entries that
 * they need after it, so it is put off for them, within limits.
 */
final class SnapshotHolds {
    private static final Duration LONGEST_WITHOUT_PROGRESS = Duration.ofSeconds(60);
    private static final long MOST_ENTRIES = 1 << 20;
    /** A follower that has more log to fetch than it had snapshot is not gaining. */
    private static final long MOST_BYTES_BEYOND_SNAPSHOT = 1 << 30;

    private static final long LEAST_ROOM_BYTES = 256 << 20;

    /** When each sender's follower last made progress. */
    private final Map<Replicator, Long> holds = new ConcurrentHashMap<>();

    /** The last entry that each follower within reach has stored. */
    private final Map<Replicator, Long> stored = new ConcurrentHashMap<>();

    private volatile long snapshotBytes;

    void hold(Replicator sender, long bytesOfSnapshot) {
        snapshotBytes = bytesOfSnapshot;
        renew(sender);
    }

    void renew(Replicator sender) {
        holds.put(sender, System.nanoTime());
    }

    void release(Replicator sender) {
        holds.remove(sender);
    }

    void stored(Replicator sender, long index) {
        stored.put(sender, index);
    }

    void lostTouch(Replicator sender) {
        stored.remove(sender);
    }

    /** How far a new snapshot may cut the log, so that a follower a few entries behind need not fetch it all. */
    long cutAt(long snapshot, long earliest) {
        stored.keySet().removeIf(sender -> !sender.isRunning());
        return stored.values().stream()
                .mapToLong(index -> index - 1)
                .filter(index -> index >= earliest)
                .reduce(snapshot, Math::min);
    }

    /** @param entries in the log since the snapshot, which take that many bytes */
    boolean putOffSnapshot(long entries, long bytes, LongSupplier room) {
        long now = System.nanoTime();
        holds.entrySet()
                .removeIf(hold ->
                        !hold.getKey().isRunning() || now - hold.getValue() > LONGEST_WITHOUT_PROGRESS.toNanos());
        return !holds.isEmpty()
                && entries < MOST_ENTRIES
                && bytes < snapshotBytes + MOST_BYTES_BEYOND_SNAPSHOT
                && room.getAsLong() >= LEAST_ROOM_BYTES;
    }
}
