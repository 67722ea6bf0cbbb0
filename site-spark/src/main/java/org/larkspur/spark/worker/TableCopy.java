package org.larkspur.spark.worker;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.ColumnStatistics;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.TableMetadata;

/** A worker's blocks under a dataset's name. Two datasets with the same content share the file. */
record TableCopy(TableMetadata card, BlockFile file) implements Table {
    private static final int CACHE_LINE = 64;

    @Override
    public Holding holding() {
        return card.holding();
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return card.statistics().get(column);
    }

    @Override
    public MemorySegment block(int index) {
        try (BlockBuffer buffer = new BlockBuffer()) {
            MemorySegment checked = read(index, buffer);
            return Arena.ofAuto().allocate(checked.byteSize(), CACHE_LINE).copyFrom(checked);
        }
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        return file.read(index, buffer);
    }
}
