package org.larkspur.spark.cluster;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import org.apache.spark.TaskContext;
import org.larkspur.site.memory.Shard;
import scala.collection.Iterator;
import scala.runtime.AbstractFunction1;

/** The one kind of task. It is a class because Spark would read the bytecode behind a lambda anew for every job. */
final class ShardTask extends AbstractFunction1<Iterator<byte[]>, byte[]> implements Serializable {
    private static final long serialVersionUID = 1;

    private final int shards;

    ShardTask(int shards) {
        this.shards = shards;
    }

    @Override
    public byte[] apply(Iterator<byte[]> batch) {
        TaskContext task = TaskContext.get();
        try {
            return ScanPlugin.station().scan(new Shard(task.partitionId(), shards), batch.next(), task::isInterrupted);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
