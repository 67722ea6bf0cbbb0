package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;

/** Reads the borrowers of a stored table, and none of its other columns. */
final class StoredBorrowers {
    private static final int TILE_ROWS = BlockDirectory.PIECE_ROWS;

    private StoredBorrowers() {}

    static void require(SegmentedTable table, DatasetName dataset) throws ImportException {
        if (!table.hasKeys() && !BorrowerColumns.areIn(table.schema())) {
            throw new ImportException(
                    "dataset '%s' has no column 'key', and its schema names none under \"borrower\", so it cannot be linked"
                            .formatted(dataset));
        }
    }

    /** Each row's {@link BorrowerColumns}, with its position for a key. If the table has none, its keys are its borrowers. */
    static RowSource of(SegmentedTable table, DatasetName dataset) throws ImportException {
        require(table, dataset);
        return RowSource.of(BorrowerColumns.COUNT, sink -> {
            try (BlockBuffer buffer = new BlockBuffer()) {
                long position = 0;
                for (TableFile file : table.files()) {
                    for (int block = 0; block < file.footer().blocks().count(); block++) {
                        if (BorrowerColumns.areIn(table.schema())) {
                            sendColumns(file, block, buffer, position, sink);
                        } else {
                            sendKeys(file.keys(block, buffer, false), position, sink);
                        }
                        position += file.footer().rowsIn(block);
                    }
                }
            } catch (UncheckedIOException corrupt) {
                throw corrupt.getCause();
            }
        });
    }

    private static void sendKeys(long[] keys, long position, RowSource.Sink sink) throws IOException {
        double[] cells = new double[BorrowerColumns.COUNT];
        for (int row = 0; row < keys.length; row++) {
            BorrowerHash.ofKey(keys[row]).writeTo(cells, 0);
            cells[BorrowerHash.CELLS] = (double) keys[row];
            sink.accept(position + row, cells, 0);
        }
    }

    private static void sendColumns(TableFile file, int block, BlockBuffer buffer, long position, RowSource.Sink sink)
            throws IOException {
        long width = file.footer().schema().size();
        double[] cells = new double[BorrowerColumns.COUNT];
        BitSet hidden = new BitSet();
        hidden.set((int) width - cells.length, (int) width);
        BlockReader reader = file.open(block, buffer, false);
        int rows = file.footer().rowsIn(block);
        for (int first = 0; first < rows; first += TILE_ROWS) {
            int count = Math.min(TILE_ROWS, rows - first);
            MemorySegment tile = reader.rows(hidden, first, count, MemorySegment.NULL);
            for (int row = 0; row < count; row++) {
                long at = ((row + 1) * width - cells.length) * Double.BYTES;
                MemorySegment.copy(tile, ValueLayout.JAVA_DOUBLE, at, cells, 0, cells.length);
                sink.accept(position + first + row, cells, 0);
            }
        }
    }
}
