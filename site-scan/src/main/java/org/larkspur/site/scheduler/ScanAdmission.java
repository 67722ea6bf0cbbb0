package org.larkspur.site.scheduler;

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
    private static final int MOST_WAITING = 1 << 14;

    private final Queue light;
    private final Queue heavy;
    private final CostlyPasses costly = new CostlyPasses();

    ScanAdmission(WorkMemory memory) {
        light = new Queue(1L << 22, memory.lightConsumers);
        heavy = new Queue(1L << 23, memory.heavyConsumers);
    }

    /** @throws Declined if the queue is full */
    void enqueue(ScheduledPass pass) {
        if ((pass.isCostly() ? costly.waiting() : queueOf(pass).waiting.size()) >= MOST_WAITING) {
            throw Declined.because(Refusal.TOO_LARGE);
        } else if (pass.isCostly()) {
            costly.add(pass);
        } else {
            queueOf(pass).add(pass);
        }
    }

    /** Hands over the waiting tasks for which there is room now. */
    void admit(Consumer<ScheduledPass> join) {
        costly.release(pass -> queueOf(pass).add(pass));
        light.admit(join);
        heavy.admit(join);
    }

    void leave(ScheduledPass pass) {
        if (pass.isCostly()) {
            costly.leave(pass);
        }
        queueOf(pass).count(pass, -1);
        queueOf(pass).memory.giveBack(pass.task().bytes());
    }

    /** Those admitted and those waiting. */
    int consumers() {
        return light.admitted + light.waiting.size() + heavy.admitted + heavy.waiting.size() + costly.waiting();
    }

    private Queue queueOf(ScheduledPass pass) {
        return pass.place().lane().level().isLight() && pass.task().bytes() <= WorkMemory.LARGEST_LIGHT_CONSUMER
                ? light
                : heavy;
    }

    private record Ticket(ScheduledPass pass, long turn) {}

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

        void add(ScheduledPass pass) {
            AnalystId analyst = pass.task().request.analyst();
            long turn = Math.max(now, lastTurn.getOrDefault(analyst, 0L)) + pass.task().flopsPerRow + 1;
            lastTurn.put(analyst, turn);
            waiting.add(new Ticket(pass, turn));
        }

        void admit(Consumer<ScheduledPass> join) {
            while (!waiting.isEmpty() && makeRoom(waiting.peek().pass())) {
                Ticket next = waiting.poll();
                now = Math.max(now, next.turn());
                lastTurn.remove(next.pass().task().request.analyst(), next.turn());
                count(next.pass(), 1);
                join.accept(next.pass());
            }
        }

        /** The first to be admitted fits in the quota's floor. A cancelled task is admitted only to leave again. */
        private boolean makeRoom(ScheduledPass pass) {
            if (admitted == 0 || pass.task().request.cancelled()) {
                memory.take(pass.task().bytes());
                return true;
            }
            return flops + flopsInStep(pass) <= mostFlops
                    && memory.tryTake(pass.task().bytes());
        }

        void count(ScheduledPass pass, int sign) {
            admitted += sign;
            flops += sign * flopsInStep(pass);
        }

        /** The allowance bounds the time of a pass that consumers share. A costly one shares with none. */
        private static long flopsInStep(ScheduledPass pass) {
            return pass.isCostly() ? 0 : pass.task().flopsPerRow;
        }
    }
}
