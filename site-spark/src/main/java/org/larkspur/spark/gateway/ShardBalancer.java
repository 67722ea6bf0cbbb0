package org.larkspur.spark.gateway;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.spark.wire.ShardBounds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A pass ends with its slowest shard, so the shards are sized by how long they have lately taken. It need not know why: a
 * slower machine, busier rows and a worker that stands in for its neighbour all look alike ({@code journal/0167}).
 */
final class ShardBalancer {
    /** The least time over which passes are watched. After a new cut the workers must find each cohort's rows again. */
    static final Duration WATCH = Duration.ofSeconds(2);

    /** Shorter passes show little but the jitter of the workers' threads. */
    private static final Duration SHORTEST_PASS = Duration.ofMillis(30);

    /** A worker that lags has more consumers in its scan at once, and so seems slower than it is. */
    private static final double DAMPING = 0.7;

    /** So that one pause does not move a bound all the way. */
    private static final double LARGEST_FACTOR = 2;

    private static final double LEAST_GAIN = 0.04;

    private static final Logger LOG = LoggerFactory.getLogger(ShardBalancer.class);

    private final LongSupplier nanos;
    private final Predicate<ShardBounds> alone;
    private final double[] spent;
    private volatile ShardBounds cut;
    private int passes;
    private long watchingSince;

    /** @param alone whether no attempt holds on to an earlier cut than that. Each cut in use takes passes of its own */
    ShardBalancer(int shards, LongSupplier nanos, Predicate<ShardBounds> alone) {
        this.nanos = nanos;
        this.alone = alone;
        this.spent = new double[shards];
        this.cut = ShardBounds.even(shards);
    }

    ShardBounds cut() {
        return cut;
    }

    /** @param passNanos how long one consumer took on each shard */
    synchronized void timed(ShardBounds taken, long[] passNanos) {
        long longest = Arrays.stream(passNanos).max().orElseThrow();
        if (!taken.equals(cut) || longest < SHORTEST_PASS.toNanos()) {
            return;
        }
        if (passes++ == 0) {
            watchingSince = nanos.getAsLong();
        }
        Arrays.setAll(spent, shard -> spent[shard] + passNanos[shard]);
        if (nanos.getAsLong() - watchingSince >= WATCH.toNanos()) {
            reconsider();
            Arrays.fill(spent, 0);
            passes = 0;
        }
    }

    private void reconsider() {
        double mean = Arrays.stream(spent).average().orElseThrow();
        ShardBounds better = ShardBounds.forSpeeds(IntStream.range(0, spent.length)
                .mapToDouble(shard -> cut.share(shard)
                        * Math.pow(Math.clamp(mean / spent[shard], 1 / LARGEST_FACTOR, LARGEST_FACTOR), DAMPING))
                .toArray());
        if (slowestWith(better) < (1 - LEAST_GAIN) * slowestWith(cut) && alone.test(cut)) {
            LOG.info("The shards took unequal times, and are now cut at {}", better.bounds());
            cut = better;
        }
    }

    private double slowestWith(ShardBounds other) {
        return IntStream.range(0, spent.length)
                .mapToDouble(shard -> spent[shard] * other.share(shard) / cut.share(shard))
                .max()
                .orElseThrow();
    }
}
