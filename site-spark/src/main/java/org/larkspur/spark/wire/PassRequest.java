package org.larkspur.spark.wire;

import java.util.List;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.Divisible;

/**
 * One consumer's pass, the same for every shard.
 *
 * @param guest numbers the attempt's kept values; an attempt that is discarded and starts afresh gets a new number
 * @param trip a packed {@link Trip}, which can be unpacked only beside the version's tables
 */
public record PassRequest(
        long guest,
        Cut cut,
        AttemptId attempt,
        AnalystId analyst,
        DataVersion version,
        Rules rules,
        KeptValues.Inventory kept,
        boolean cancellable,
        byte[] trip) {
    public record Trip(Cohort cohort, Divisible.Errand<?> errand) {}

    /** The tickets of one job. */
    public record Batch(int lanes, List<PassRequest> tickets) {}
}
