package org.larkspur.spark.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.TableMetadata;

/** A shard's key hashes, which the worker fetches only when some job first asks for a random fold. */
record KeyHashCopy(TableMetadata metadata, BlockCache copies, Shard shard) implements Table {
    @Override
    public Holding holding() {
        return metadata.holding();
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return metadata.statistics().get(column);
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        try {
            BlockFile file = copies.fileFor(metadata);
            file.prefetch(shard, () -> false);
            return file.read(index, buffer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
