package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import org.larkspur.algebra.catalog.Holding;

/** One dataset of one version, in ascending key order. Datasets with the same keys are cut into the same blocks. */
public interface Table {
    int BLOCK_ROWS = 1024;

    Holding holding();

    /**
     * A block's cells, row after row, as little-endian doubles, mapped from the store and aligned to 64 bytes. Only the
     * last block is short. A missing value is NaN.
     */
    MemorySegment block(int index);

    /** A block for a scan, which goes on to the next. It is either in place, or a checked copy in that buffer. */
    default MemorySegment read(int index, BlockBuffer buffer) {
        return block(index);
    }

    /** A reader has finished with a block in place, and has told nobody yet what it found. It may have rotted meanwhile. */
    default void doneWith(int block) {}

    /** Computed at import, for the site's own use: they never leave it. */
    ColumnStatistics statistics(int column);

    default long rows() {
        return holding().rows();
    }

    default int cols() {
        return holding().columns().size();
    }

    default int blocks() {
        return Math.toIntExact(Math.ceilDiv(rows(), BLOCK_ROWS));
    }
}
