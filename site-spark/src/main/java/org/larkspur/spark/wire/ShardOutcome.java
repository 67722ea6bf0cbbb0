package org.larkspur.spark.wire;

import java.util.List;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.filter.FilterCounts;

/** How one requested pass ended on one shard. */
public sealed interface ShardOutcome {
    /** @param nanos how long the pass took there */
    record Found(FilterCounts filterCounts, Object findings, long nanos) implements ShardOutcome {}

    /** The pass was too large, or recalled a value that this worker does not hold. */
    record Stopped(Verdict verdict) implements ShardOutcome {}

    /** It was cancelled, or broke down. */
    record Unfinished() implements ShardOutcome {}

    /** One for each request of a batch, in order. */
    record Report(int shard, List<ShardOutcome> outcomes) {}
}
