package org.larkspur.spark.gateway;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.spark.wire.WorkerIncarnation;

/** What runs a batch on every shard: Spark, with its retries and its speculation. */
public interface Cluster extends AutoCloseable {
    /** Where a shard's task should run, and where if not there. */
    record Location(WorkerIncarnation first, Optional<WorkerIncarnation> second) {}

    boolean isUp();

    /** One report for each location, however many copies of its task have run. Cancelling the future cancels the job. */
    CompletableFuture<List<byte[]>> run(byte[] batch, List<Location> locations);

    @Override
    void close();
}
