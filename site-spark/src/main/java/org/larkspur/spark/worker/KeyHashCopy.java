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

/** A shard's key hashes, which the worker fetches only when some job first asks for a random fold. It serves one batch of passes. */
final class KeyHashCopy implements Table {
    private final TableMetadata metadata;
    private final BlockCache copies;
    private final Shard shard;
    private TableCopy fetched;

    KeyHashCopy(TableMetadata metadata, BlockCache copies, Shard shard) {
        this.metadata = metadata;
        this.copies = copies;
        this.shard = shard;
    }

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
            return fetched().read(index, buffer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized TableCopy fetched() throws IOException {
        if (fetched == null) {
            TableCopy copy = copies.copyOf(metadata);
            copy.prefetch(shard, () -> false);
            fetched = copy;
        }
        return fetched;
    }
}
