package org.larkspur.site.scan;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.memory.WorkMemory;

/**
 * Decides who rides when there is not room for all. Light consumers, such as gradients, and heavy ones, such as tables of
 * moments, have separate queues and allowances, so neither kind waits behind the other. Within a queue the order is that
 * of fair queuing: by the arithmetic that the analyst will have had. So cheap consumers go first, and nobody starves.
 */
final class ScanAdmission {
    private static final long MOST_FLOPS_PER_ROW = 1L << 25;

    private static final long LIGHT_FLOPS_PER_ROW = 1L << 14;

    private static final int MOST_WAITING = 1 << 14;

    private final Queue light;
    private final Queue heavy;

    ScanAdmission(WorkMemory memory) {
        light = new Queue(1L << 21, memory.lightConsumers);
        heavy = new Queue(1L << 23, memory.heavyConsumers);
    }

    /** @throws Declined if no consumer may be so large */
    static void checkLimits(long flopsPerRow, long bytesPerLane) {
        if (flopsPerRow > MOST_FLOPS_PER_ROW || bytesPerLane > WorkMemory.LARGEST_CONSUMER) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
    }

    /** How many threads may work for a consumer at once. */
    static int lanesFor(long bytesPerLane, int threads) {
        return Math.clamp(WorkMemory.LARGEST_CONSUMER / Math.max(1, bytesPerLane), 1, threads);
    }

    /** @throws Declined if the queue is full */
    void enqueue(ScanTask ride) {
        queueOf(ride).add(ride);
    }

    /** Hands over the waiting rides for which there is room now. */
    void admit(Consumer<ScanTask> board) {
        light.admit(board);
        heavy.admit(board);
    }

    void leave(ScanTask ride) {
        queueOf(ride).count(ride, -1);
        queueOf(ride).memory.giveBack(ride.bytes());
    }

    /** Those on board and those waiting. */
    int consumers() {
        return light.aboard + light.waiting.size() + heavy.aboard + heavy.waiting.size();
    }

    private Queue queueOf(ScanTask ride) {
        return ride.flopsPerRow <= LIGHT_FLOPS_PER_ROW && ride.bytes() <= WorkMemory.LARGEST_LIGHT_CONSUMER
                ? light
                : heavy;
    }

    private record Ticket(ScanTask ride, long turn) {}

    private static final class Queue {
        private final long mostFlops;
        private final Quota memory;
        private final PriorityQueue<Ticket> waiting = new PriorityQueue<>(Comparator.comparingLong(Ticket::turn));
        private final Map<AnalystId, Long> lastTurn = new HashMap<>();
        private long now;
        private long flops;

        private int aboard;

        Queue(long mostFlops, Quota memory) {
            this.mostFlops = mostFlops;
            this.memory = memory;
        }

        void add(ScanTask ride) {
            if (waiting.size() >= MOST_WAITING) {
                throw Declined.because(Refusal.TOO_LARGE);
            }
            AnalystId analyst = ride.request.analyst();
            long turn = Math.max(now, lastTurn.getOrDefault(analyst, 0L)) + ride.flopsPerRow + 1;
            lastTurn.put(analyst, turn);
            waiting.add(new Ticket(ride, turn));
        }

        void admit(Consumer<ScanTask> board) {
            while (!waiting.isEmpty() && makeRoom(waiting.peek().ride())) {
                Ticket next = waiting.poll();
                now = Math.max(now, next.turn());
                lastTurn.remove(next.ride().request.analyst(), next.turn());
                count(next.ride(), 1);
                board.accept(next.ride());
            }
        }

        /** The first aboard fits in the quota's floor. A cancelled ride boards only to get off again. */
        private boolean makeRoom(ScanTask ride) {
            if (aboard == 0 || ride.request.cancelled()) {
                memory.take(ride.bytes());
                return true;
            }
            return flops + ride.flopsPerRow <= mostFlops && memory.tryTake(ride.bytes());
        }

        void count(ScanTask ride, int sign) {
            aboard += sign;
            flops += sign * ride.flopsPerRow;
        }
    }
}
