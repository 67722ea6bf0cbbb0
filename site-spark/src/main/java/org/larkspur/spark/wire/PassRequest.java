package org.larkspur.spark.wire;

import java.util.List;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.Shardable;

/**
 * One consumer's pass, the same for every shard.
 *
 * @param registration numbers the attempt's kept values; an attempt that is discarded and starts afresh gets a new number
 * @param spec a packed {@link ConsumerSpec}, which can be unpacked only beside the version's tables
 */
public record PassRequest(
        long registration,
        ShardBounds cut,
        AttemptId attempt,
        AnalystId analyst,
        DataVersion version,
        Rules rules,
        KeptValues.Inventory kept,
        boolean cancellable,
        byte[] spec) {
    public record ConsumerSpec(Cohort cohort, Shardable.ShardPlan<?> shardPlan) {}

    /** The requests of one Spark job. */
    public record Batch(int lanes, List<PassRequest> passRequests) {}
}
