package org.larkspur.site.scan;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.gate.Declined;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.memory.WorkMemory;

/**
 * Decides which consumers join the scan when there is not room for all. Light consumers, such as gradients, and heavy ones, such as tables of
 * moments, have separate queues and allowances, so neither kind waits behind the other. Within a queue the order is that
 * of fair queuing: by the arithmetic that the analyst will have had. So cheap consumers go first, and nobody starves.
 */
final class ScanAdmission {
    private static final long MOST_FLOPS_PER_ROW = 1L << 25;

    private static final int MOST_WAITING = 1 << 14;

    private final Queue light;
    private final Queue heavy;

    ScanAdmission(WorkMemory memory) {
        light = new Queue(1L << 22, memory.lightConsumers);
        heavy = new Queue(1L << 23, memory.heavyConsumers);
    }

    /** @throws Declined if no consumer may be so large */
    static void checkLimits(long flopsPerRow, long bytes) {
        if (flopsPerRow > MOST_FLOPS_PER_ROW || bytes > WorkMemory.LARGEST_CONSUMER) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
    }

    /** How many threads may work for a consumer at once. */
    static int accumulatorsFor(long sharedBytes, long bytesPerAccumulator, int threads) {
        return Math.clamp((WorkMemory.LARGEST_CONSUMER - sharedBytes) / Math.max(1, bytesPerAccumulator), 1, threads);
    }

    /** @throws Declined if the queue is full */
    void enqueue(ScanTask task) {
        queueOf(task).add(task);
    }

    /** Hands over the waiting tasks for which there is room now. */
    void admit(Consumer<ScanTask> join) {
        light.admit(join);
        heavy.admit(join);
    }

    void leave(ScanTask task) {
        queueOf(task).count(task, -1);
        queueOf(task).memory.giveBack(task.bytes());
    }

    /** Those admitted and those waiting. */
    int consumers() {
        return light.admitted + light.waiting.size() + heavy.admitted + heavy.waiting.size();
    }

    private Queue queueOf(ScanTask task) {
        return task.circularScan.service() != ServiceClass.HEAVY && task.bytes() <= WorkMemory.LARGEST_LIGHT_CONSUMER
                ? light
                : heavy;
    }

    private record Ticket(ScanTask task, long turn) {}

    private static final class Queue {
        private final long mostFlops;
        private final Quota memory;
        private final PriorityQueue<Ticket> waiting = new PriorityQueue<>(Comparator.comparingLong(Ticket::turn));
        private final Map<AnalystId, Long> lastTurn = new HashMap<>();
        private long now;
        private long flops;

        private int admitted;

        Queue(long mostFlops, Quota memory) {
            this.mostFlops = mostFlops;
            this.memory = memory;
        }

        void add(ScanTask task) {
            if (waiting.size() >= MOST_WAITING) {
                throw Declined.because(Refusal.TOO_LARGE);
            }
            AnalystId analyst = task.request.analyst();
            long turn = Math.max(now, lastTurn.getOrDefault(analyst, 0L)) + task.flopsPerRow + 1;
            lastTurn.put(analyst, turn);
            waiting.add(new Ticket(task, turn));
        }

        void admit(Consumer<ScanTask> join) {
            while (!waiting.isEmpty() && makeRoom(waiting.peek().task())) {
                Ticket next = waiting.poll();
                now = Math.max(now, next.turn());
                lastTurn.remove(next.task().request.analyst(), next.turn());
                count(next.task(), 1);
                join.accept(next.task());
            }
        }

        /** The first to be admitted fits in the quota's floor. A cancelled task is admitted only to leave again. */
        private boolean makeRoom(ScanTask task) {
            if (admitted == 0 || task.request.cancelled()) {
                memory.take(task.bytes());
                return true;
            }
            return flops + task.flopsPerRow <= mostFlops && memory.tryTake(task.bytes());
        }

        void count(ScanTask task, int sign) {
            admitted += sign;
            flops += sign * task.flopsPerRow;
        }
    }
}
