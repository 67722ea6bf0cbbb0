package org.larkspur.coordinator.batching;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import org.larkspur.algebra.Lineage;

/** The two batches of one group of sites. One is scanned while the other is on the WAN. */
final class BatchScheduler {
    /** A cohort's jobs stay together, since a site stacks them, until their batch is larger by this many. */
    private static final int MOST_IMBALANCE = 16;

    private final ReentrantLock lock = new ReentrantLock();
    private final List<Lane> lanes = List.of(new Lane(), new Lane());
    private final BatchClock clock;
    private final IntConsumer herald;
    private final long origin;

    private final class Lane {
        final RequestBatch<Seat> batch = new RequestBatch<>();
        final Condition changed = lock.newCondition();
        final List<Seat> seats = new ArrayList<>();

        boolean carries(Lineage cohort) {
            return seats.stream().anyMatch(seat -> seat.cohort.equals(cohort));
        }
    }

    /** @param herald is told how many are leaving, before any of them does */
    BatchScheduler(BatchClock clock, IntConsumer herald) {
        this.herald = herald;
        this.clock = clock;
        this.origin = clock.nanos();
    }

    Seat join(Lineage cohort) {
        lock.lock();
        try {
            Lane smaller = Collections.min(lanes, Comparator.comparingInt(lane -> lane.seats.size()));
            Lane larger = opposite(smaller);
            boolean follows = larger.carries(cohort)
                    && !smaller.carries(cohort)
                    && larger.seats.size() < smaller.seats.size() + MOST_IMBALANCE;
            Seat seat = new Seat(follows ? larger : smaller, cohort);
            seat.lane.seats.add(seat);
            return seat;
        } finally {
            lock.unlock();
        }
    }

    private Lane opposite(Lane lane) {
        return lanes.get(1 - lanes.indexOf(lane));
    }

    private long now() {
        return clock.nanos() - origin;
    }

    /** One job's place in a batch. */
    final class Seat {
        private final Lane lane;
        private final Lineage cohort;

        private Seat(Lane lane, Lineage cohort) {
            this.lane = lane;
            this.cohort = cohort;
        }

        /**
         * @param trip how long the job's last round trip took
         * @param onTheWire the part of that in which the sites had nothing of it to do
         */
        void awaitDeparture(long trip, long onTheWire) throws InterruptedException {
            lock.lockInterruptibly();
            try {
                long arrived = now();
                lane.batch.noteStay(Math.max(0, trip - onTheWire));
                lane.batch.arrive(this, arrived, trip);
                while (lane.batch.holds(this)) {
                    long due = Math.max(
                            lane.batch.due(arrived, trip), opposite(lane).batch.clear(onTheWire));
                    long now = now();
                    if (now >= Math.min(due, arrived + trip)) {
                        lane.batch.depart(now);
                        if (lane.batch.size() > 1) {
                            herald.accept(lane.batch.size());
                        }
                        lane.changed.signalAll();
                    } else {
                        clock.await(lock, lane.changed, Math.min(due, arrived + trip) - now);
                    }
                }
            } finally {
                lock.unlock();
            }
        }

        void leave() {
            lock.lock();
            try {
                lane.seats.remove(this);
                lane.batch.leave(this, now());
                lane.changed.signalAll();
            } finally {
                lock.unlock();
            }
        }
    }
}
