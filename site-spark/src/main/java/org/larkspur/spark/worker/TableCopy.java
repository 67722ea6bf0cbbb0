package org.larkspur.spark.worker;

import java.lang.foreign.MemorySegment;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.TableMetadata;

/** A worker's blocks under a dataset's name. Two datasets with the same content share the file. */
record TableCopy(TableMetadata metadata, BlockFile file) implements Table {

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
        return file.read(index, buffer);
    }
}
