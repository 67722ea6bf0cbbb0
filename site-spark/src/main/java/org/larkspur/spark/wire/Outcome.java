package org.larkspur.spark.wire;

import java.util.List;
import org.larkspur.site.gate.Verdict;
import org.larkspur.site.scan.Census;

/** How one ticket's lap ended on one shard. */
public sealed interface Outcome {
    /** @param nanos how long the lap took there */
    record Found(Census census, Object findings, long nanos) implements Outcome {}

    /** The lap was too large, or recalled a value that this worker does not hold. */
    record Stopped(Verdict verdict) implements Outcome {}

    /** It was cancelled, or broke down. */
    record Unfinished() implements Outcome {}

    /** One for each ticket of a batch, in order. */
    record Report(int shard, List<Outcome> outcomes) {}
}
