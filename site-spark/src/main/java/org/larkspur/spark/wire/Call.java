package org.larkspur.spark.wire;

import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.scan.ScanGauges;

/** What a worker may ask of its gateway. */
public sealed interface Call {
    /**
     * Sent a few times a second, and answered with {@link Orders}.
     *
     * @param ready whether it has warmed up, and holds the blocks that it was last told to
     * @param lanes the doubles in one of its vectors
     * @param guests the attempts for which it may hold kept values
     */
    record Pulse(Post post, boolean ready, int lanes, ScanGauges gauges, Set<Long> guests) implements Call {}

    /** Answered with a list of {@link TableCard}s. */
    record Describe(DataVersion version) implements Call {}

    /** Answered with the block's bytes as they are. */
    record Fetch(String digest, int block) implements Call {}
}
