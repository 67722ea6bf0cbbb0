package org.larkspur.site.scan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.Shard;

/** The consumers on one set of rows, and the block that they will see next. It is guarded by the scan's lock. */
final class CircularScan {
    /** Consumers with less than this much of their pass to go are let finish before others board. */
    private static final double HOME_STRETCH = 0.6;

    /** But only if that takes about as long as a few round trips. A longer stretch is worth sharing. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(250).toNanos();

    private final CohortName rows;
    private final int blocks;
    private final List<ScanTask> aboard = new ArrayList<>();
    private final List<ScanTask> waiting = new ArrayList<>();
    private int next;
    private long lastAdmission;
    private int blocksSinceAdmission;

    /** One block, and a seat on it for everyone aboard. */
    record Leg(int block, List<ScanTask.Seat> seats) {}

    CircularScan(CohortName rows, int blocks) {
        this.rows = rows;
        this.blocks = blocks;
    }

    /**
     * Whether a newcomer should wait for those aboard. A job waits for its slowest site, and a site that has fallen behind
     * would fall further if the next batch joined the one that it is about to finish ({@code journal/0082}).
     *
     * @param done the blocks that the last to board has seen, and {@code nanos} the time that they took
     */
    static boolean worthWaiting(int blocks, int done, long nanos) {
        int toGo = blocks - done;
        return toGo < HOME_STRETCH * blocks && (double) nanos * toGo / done < LONGEST_WAIT_NANOS;
    }

    CohortName rows() {
        return rows;
    }

    boolean isEmpty() {
        return aboard.isEmpty();
    }

    void add(ScanTask ride, long now) {
        waiting.add(ride);
        // Workers that lag are given fewer rows instead, and gain by every block that batches share (journal/0167).
        boolean atWorker = !rows.shard().equals(Shard.WHOLE);
        if (aboard.isEmpty() || atWorker || !worthWaiting(blocks, blocksSinceAdmission, now - lastAdmission)) {
            board(now);
        }
    }

    boolean hasFreeSeats() {
        for (ScanTask ride : aboard) {
            if (!ride.hasFreeSeat()) {
                return false;
            }
        }
        return true;
    }

    void cancel() {
        aboard.forEach(ride -> ride.fail(new CancellationException()));
    }

    Leg turn(int thread, long now) {
        List<ScanTask.Seat> seats = new ArrayList<>(aboard.size());
        for (ScanTask ride : aboard) {
            seats.add(ride.sit(thread));
        }
        Leg leg = new Leg(rows.shard().firstBlock(rows.rows()) + next, seats);
        next = (next + 1) % blocks;
        blocksSinceAdmission++;
        aboard.removeIf(ride -> !ride.hasBlocksToGo());
        if (aboard.isEmpty()) {
            board(now);
        }
        return leg;
    }

    private void board(long now) {
        aboard.addAll(waiting);
        waiting.clear();
        lastAdmission = now;
        blocksSinceAdmission = 0;
    }
}
