package org.larkspur.site.scheduler;

import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Shares a site's threads among its jobs. It has no thread, lock or clock of its own, so a simulation can drive it. Times
 * are in nanoseconds, and costs in operations for each row. There are three rules:
 *
 * <ol>
 *   <li>A pass goes to the {@link ServiceLevel} that its job's service so far, with this pass, entitles it to.
 *   <li>Each level has a share of the time, and the {@link Lane} that is furthest behind its share goes next.
 *   <li>While most of a lane's work is away on a round trip, it runs only twice as fast as it would with all of it present.
 *       A site that is ahead of the others would otherwise read its table for every few jobs that come back. The site that
 *       the jobs wait for has most of them present, and so never pauses.
 * </ol>
 *
 * @param <J> a job
 */
public final class SharingPolicy<J> {
    /** A job that ends, or stays away, wakes nobody. So a paused thread must ask again after this long. */
    static final long LONGEST_PAUSE = Duration.ofMillis(20).toNanos();

    /** Ample for a slower site's pass, a round trip and the coordinator's work on the replies. */
    static final long BACK_WITHIN = Duration.ofSeconds(10).toNanos();

    /** A job's part of the reading, so that a loop of steps without arithmetic sinks too. */
    private static final long LEAST_COST = 1024;

    private final LongSupplier clock;
    private final Predicate<J> hasEnded;
    private final Map<J, Account> accounts = new WeakHashMap<>();
    private final Map<J, Departure> away = new LinkedHashMap<>();
    private final Map<LaneName, Lane> lanes = new HashMap<>();
    private long lastSweep;

    /** What the lane that went last had had. A lane that was idle starts from here, and so saves up nothing. */
    private double virtualTime;

    private static final class Account {
        long service;
        long passes;
        int open;
        long costSinceItCameBack;
    }

    private record Departure(Lane lane, long cost, long time) {}

    private record LaneName(Object table, ServiceLevel level) {}

    /** The passes of one level over one table, which share a reader. */
    public static final class Lane {
        /** By this much the measured speed forgets its past with each block. */
        private static final double FADING = 0.98;

        private final ServiceLevel level;
        private final Map<Integer, Long> lastBlockOfThread = new HashMap<>();
        private long costPresent;
        private long costAway;
        private double served;
        private double recentNanos;
        private double recentCost;

        private Lane(ServiceLevel level) {
            this.level = level;
        }

        public ServiceLevel level() {
            return level;
        }
    }

    /** One consumer's place in a lane. Its job is absent if the pass is for a table that jobs share. */
    public record Place<J>(Optional<J> job, Lane lane, long cost) {}

    public SharingPolicy(LongSupplier clock, Predicate<J> hasEnded) {
        this.clock = clock;
        this.hasEnded = hasEnded;
        this.lastSweep = clock.getAsLong();
    }

    /**
     * Charges a job for a pass, and places it. Call {@link #leave} when the pass is over.
     *
     * @param table equal for passes that can share their reading
     */
    public Place<J> enter(Optional<J> job, Object table, long flopsPerRow) {
        return enter(job, table, flopsPerRow, ServiceLevel.BRIEF);
    }

    /** @param earliest the level before which it may not go, however little its job has had */
    Place<J> enter(Optional<J> job, Object table, long flopsPerRow, ServiceLevel earliest) {
        forgetOld();
        long cost = Math.max(LEAST_COST, flopsPerRow);
        ServiceLevel earned = job.isPresent() ? charge(job.get(), cost) : levelOfSharedTable(cost);
        ServiceLevel level = earned.compareTo(earliest) < 0 ? earliest : earned;
        Lane lane = lanes.computeIfAbsent(new LaneName(table, level), _ -> new Lane(level));
        lane.costPresent += cost;
        return new Place<>(job, lane, cost);
    }

    private ServiceLevel charge(J job, long cost) {
        Optional.ofNullable(away.remove(job)).ifPresent(left -> left.lane.costAway -= left.cost);
        Account account = accounts.computeIfAbsent(job, _ -> new Account());
        account.service += cost;
        account.passes++;
        account.open++;
        account.costSinceItCameBack += cost;
        return ServiceLevel.after(account.service, account.passes);
    }

    private static ServiceLevel levelOfSharedTable(long cost) {
        ServiceLevel alone = ServiceLevel.after(cost, 1);
        return alone.isLight() ? alone : ServiceLevel.SHARED;
    }

    public void leave(Place<J> place) {
        place.lane.costPresent -= place.cost;
        place.job.ifPresent(job -> {
            Account account = accounts.get(job);
            if (--account.open == 0) {
                away.put(job, new Departure(place.lane, account.costSinceItCameBack, clock.getAsLong()));
                place.lane.costAway += account.costSinceItCameBack;
                account.costSinceItCameBack = 0;
            }
        });
    }

    /** How long a thread is to leave a lane alone before it asks again. Zero if it may take a block now. */
    long pause(Lane lane, int thread) {
        forgetOld();
        Long lastBlock = lane.lastBlockOfThread.get(thread);
        if (lastBlock == null) {
            return 0;
        }
        double gap = lane.recentNanos / lane.recentCost * (lane.costAway - lane.costPresent) / 2;
        return Math.clamp((long) gap - (clock.getAsLong() - lastBlock), 0, LONGEST_PAUSE);
    }

    /** Chooses which of some lanes has its next block scanned. */
    Lane next(Collection<Lane> ready) {
        Lane next = ready.iterator().next();
        for (Lane lane : ready) {
            lane.served = Math.max(lane.served, virtualTime);
            if (lane.served < next.served || (lane.served == next.served && lane.level.compareTo(next.level) < 0)) {
                next = lane;
            }
        }
        virtualTime = next.served;
        return next;
    }

    /**
     * A thread has just scanned a block.
     *
     * @param cost of all the consumers that saw it
     * @param readingNanos the part of its time that went on reading
     */
    void scanned(Lane lane, int thread, long cost, long nanos, long readingNanos) {
        lane.served += nanos / shareOf(lane);
        lane.recentNanos = Lane.FADING * lane.recentNanos + (nanos - readingNanos);
        lane.recentCost = Lane.FADING * lane.recentCost + cost;
        lane.lastBlockOfThread.put(thread, clock.getAsLong());
    }

    private double shareOf(Lane lane) {
        Map<ServiceLevel, Integer> busy = new EnumMap<>(ServiceLevel.class);
        lanes.values().stream()
                .filter(any -> any.costPresent > 0)
                .forEach(any -> busy.merge(any.level, 1, Integer::sum));
        double left = 1;
        for (ServiceLevel level : busy.keySet()) {
            if (level.compareTo(lane.level) < 0) {
                left *= 1 - level.share;
            } else if (level != lane.level) {
                return left * lane.level.share / busy.get(lane.level);
            }
        }
        return left / busy.get(lane.level);
    }

    private void forgetOld() {
        long now = clock.getAsLong();
        if (now - lastSweep < LONGEST_PAUSE) {
            return;
        }
        lastSweep = now;
        away.entrySet().removeIf(entry -> {
            Departure left = entry.getValue();
            boolean gone = hasEnded.test(entry.getKey()) || now - left.time >= BACK_WITHIN;
            left.lane.costAway -= gone ? left.cost : 0;
            return gone;
        });
        lanes.values().removeIf(lane -> lane.costPresent == 0 && lane.costAway == 0);
    }
}
