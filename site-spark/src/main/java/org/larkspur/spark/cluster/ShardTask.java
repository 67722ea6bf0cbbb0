package org.larkspur.spark.cluster;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.larkspur.spark.gateway.Cluster;
import org.larkspur.spark.wire.WorkerIncarnation;
import org.larkspur.spark.worker.ShardScanner;
import scala.collection.Iterator;
import scala.runtime.AbstractFunction1;

/** The one kind of task. It is a class because Spark would read the bytecode behind a lambda anew for every job. */
final class ShardTask extends AbstractFunction1<Iterator<byte[]>, byte[]> implements Serializable {
    private static final long serialVersionUID = 1;

    /** From this attempt on, a worker takes a shard that it was not meant for. */
    private static final int LAST_RESORT = 4;

    /** For each shard, the names of the workers that should scan it. */
    private final List<List<String>> meantFor;

    ShardTask(List<Cluster.Location> locations) {
        meantFor = locations.stream()
                .map(location -> Stream.concat(Stream.of(location.first()), location.second().stream())
                        .map(WorkerIncarnation::worker)
                        .toList())
                .toList();
    }

    /** To Spark a location is only a preference. Asking it again is far quicker than fetching a shard. */
    boolean mayRun(String worker, int shard, int attempt) {
        return attempt >= LAST_RESORT || meantFor.get(shard).contains(worker);
    }

    @Override
    public byte[] apply(Iterator<byte[]> batch) {
        TaskContext task = TaskContext.get();
        ShardScanner scanner = ScanPlugin.scanner();
        if (!mayRun(scanner.name(), task.partitionId(), task.attemptNumber())) {
            throw new IllegalStateException("another worker holds this shard");
        }
        try {
            return scanner.scan(task.partitionId(), batch.next(), task::isInterrupted);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
