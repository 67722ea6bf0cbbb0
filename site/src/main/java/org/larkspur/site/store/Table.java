package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.gate.view.ColumnStatistics;

/** One dataset of one version, in ascending key order. Datasets with the same keys are cut into the same blocks. */
public interface Table {
    int BLOCK_ROWS = 1024;

    Holding holding();

    /**
     * A block's cells, row after row, as little-endian doubles aligned to 64 bytes. Only the last block is short. A
     * missing value is NaN. They have passed their checksum, and last until the buffer is used again.
     */
    MemorySegment read(int index, BlockBuffer buffer);

    /** For a reader that can wait for the checksum until it has seen the whole block. */
    default BlockReader open(int index, BlockBuffer buffer) {
        return new BlockReader.Checked(read(index, buffer), cols());
    }

    /** As {@link #read}, in memory of its own. */
    default MemorySegment block(int index) {
        try (BlockBuffer buffer = new BlockBuffer()) {
            return MemorySegment.ofArray(read(index, buffer).toArray(ValueLayout.JAVA_DOUBLE));
        }
    }

    /** One row, possibly without its block's check. It may serve as the gate's sample, but never as part of an answer. */
    default MemorySegment uncheckedRow(long row) {
        long rowBytes = (long) cols() * Double.BYTES;
        return block((int) (row / BLOCK_ROWS)).asSlice(row % BLOCK_ROWS * rowBytes, rowBytes);
    }

    /** Computed at import, for the site's own use: they never leave it. */
    ColumnStatistics statistics(int column);

    /** An earlier version of the dataset, and how many rows it had. */
    record Earlier(DataVersion version, long rows) {}

    /** Some earlier versions whose keys and cells are, to the bit, the first rows of this table. The latest comes first. */
    default List<Earlier> beginnings() {
        return List.of();
    }

    default long rows() {
        return holding().rows();
    }

    default int cols() {
        return holding().schema().size();
    }

    default int blocks() {
        return Math.toIntExact(Math.ceilDiv(rows(), BLOCK_ROWS));
    }
}
