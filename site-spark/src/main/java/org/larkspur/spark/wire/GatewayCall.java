package org.larkspur.spark.wire;

import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.scan.ScanGauges;

/** What a worker may ask of its gateway. */
public sealed interface GatewayCall {
    /**
     * Sent a few times a second, and answered with {@link ShardAssignment}.
     *
     * @param ready whether it has warmed up, and holds the blocks that it was last told to
     * @param failing whether it keeps failing to store them
     * @param lanes the doubles in one of its vectors
     * @param registrations the attempts for which it may hold kept values
     */
    record Heartbeat(
            WorkerIncarnation incarnation,
            boolean ready,
            boolean failing,
            int lanes,
            ScanGauges gauges,
            Set<Long> registrations)
            implements GatewayCall {}

    /** Answered with a list of {@link TableMetadata}s. */
    record Describe(DataVersion version) implements GatewayCall {}

    /** Answered with the bytes of a segment's block as they are. */
    record Fetch(String digest, int block) implements GatewayCall {}
}
