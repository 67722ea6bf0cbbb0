package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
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

    /**
     * For a reader that may want only some of the columns.
     *
     * @param expected the columns that the next blocks will probably be asked for, which a disk may start on. Nobody may change it.
     */
    default BlockReader open(int index, BitSet expected, BlockBuffer buffer) {
        return new BlockReader.Checked(read(index, buffer), cols());
    }

    /** As {@link #read}, in memory of its own. */
    default MemorySegment block(int index) {
        try (BlockBuffer buffer = new BlockBuffer()) {
            return MemorySegment.ofArray(read(index, buffer).toArray(ValueLayout.JAVA_DOUBLE));
        }
    }

    /** Some cells of one row, possibly unchecked. They may serve as the gate's sample, but never as part of an answer. */
    default double[] uncheckedRow(long row, int[] columns) {
        MemorySegment cells = block((int) (row / BLOCK_ROWS));
        return Arrays.stream(columns)
                .mapToDouble(col -> cells.getAtIndex(ValueLayout.JAVA_DOUBLE, row % BLOCK_ROWS * cols() + col))
                .toArray();
    }

    /** Computed at import, for the site's own use: they never leave it. */
    ColumnStatistics statistics(int column);

    /** An earlier version of the dataset, and how many rows it had. */
    record Earlier(DataVersion version, long rows) {}

    /** Some earlier versions whose keys and cells are, to the bit, the first rows of this table. The latest comes first. */
    default List<Earlier> beginnings() {
        return List.of();
    }

    /** It outlasts a restart, and the earlier versions themselves. */
    default Changes changes(String view) {
        return Changes.NONE;
    }

    /** The whole book's. */
    default RowHistory history() {
        return changes(Changes.WHOLE).history();
    }

    /** No person has more of its rows. It is 1 if the rows do not name their borrowers. */
    default int rowsPerPerson() {
        return 1;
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
