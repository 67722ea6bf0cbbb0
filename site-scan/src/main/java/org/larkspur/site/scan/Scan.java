package org.larkspur.site.scan;

import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Declined;

/** Where consumers take their passes: in this process's own threads, or shard by shard on a site's workers. */
public interface Scan extends AutoCloseable {
    /**
     * Shows the consumer every row of the cohort once, unless the cohort is already known to be empty or unlawful. The
     * future is completed when no thread reads for the consumer any more; {@link Declined#verdictOf} reads its failures.
     */
    CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer);

    /** Whether a consumer may be divided among processes, whose accumulators then cannot agree on anything during a pass. */
    default boolean isSharded() {
        return false;
    }

    /** This process's gauges, with those of any others that scan for it. */
    default ScanGauges including(ScanGauges own) {
        return own;
    }

    default WorkerGauges workerGauges() {
        return WorkerGauges.NONE;
    }

    /** Cancels every pass, and returns once no thread reads a table. */
    @Override
    void close();
}
