package org.larkspur.spark.wire;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.site.memory.Shard;

/**
 * How a site's tables are divided for a pass. A bound between two shards may lie some way to either side of its even
 * place. The workers hold all that it could give them, so moving it moves no block.
 *
 * @param bounds one more than there are shards, in steps of which an even shard has {@link #STEPS}
 */
public record ShardBounds(List<Integer> bounds) {
    private static final int STEPS = 64;

    /** A shard has between a quarter and seven quarters of the even one's rows. */
    private static final int LEEWAY = 24;

    public static ShardBounds even(int shards) {
        return new ShardBounds(
                IntStream.rangeClosed(0, shards).mapToObj(i -> i * STEPS).toList());
    }

    /** The cut with which shards that go at these speeds end as nearly together as the leeway allows. */
    public static ShardBounds forSpeeds(double[] speeds) {
        int shards = speeds.length;
        double[] bounds = even(shards).bounds.stream().mapToDouble(i -> i).toArray();
        // Each bound in turn levels its two neighbours. That spreads like heat, so it takes the square of their number.
        for (int sweep = 0; sweep < 2 * shards * shards; sweep++) {
            for (int i = 1; i < shards; i++) {
                double left = speeds[i - 1] / (speeds[i - 1] + speeds[i]);
                double level = bounds[i - 1] + left * (bounds[i + 1] - bounds[i - 1]);
                bounds[i] = Math.clamp(level, i * STEPS - LEEWAY, i * STEPS + LEEWAY);
            }
        }
        return new ShardBounds(
                Arrays.stream(bounds).mapToObj(bound -> (int) Math.round(bound)).toList());
    }

    /** All the blocks that any cut may put in that shard. */
    public static Shard reach(int index, int shards) {
        int parts = shards * STEPS;
        return new Shard(Math.max(0, index * STEPS - LEEWAY), Math.min(parts, (index + 1) * STEPS + LEEWAY), parts);
    }

    public Shard shard(int index) {
        return new Shard(bounds.get(index), bounds.get(index + 1), bounds.getLast());
    }

    /** A shard's size, where an even one has 1. */
    public double share(int index) {
        return (double) (bounds.get(index + 1) - bounds.get(index)) / STEPS;
    }
}
