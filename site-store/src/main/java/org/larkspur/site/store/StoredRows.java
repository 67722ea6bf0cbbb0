package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;

/** The rows of some segments, to write them again. Every key and cell has passed its checksum. */
record StoredRows(List<TableFile> files) implements RowSource {
    @Override
    public List<String> columns() {
        return schema().names();
    }

    @Override
    public Schema schema() {
        return files.getFirst().footer().schema();
    }

    @Override
    public boolean hasKeys() {
        return files.getFirst().footer().hasKeys();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        try (Cursor rows = from(0)) {
            while (rows.hasRow()) {
                rows.send(rows.key(), sink);
            }
        }
    }

    /**
     * Whether the other's rows are the first ones here, bit for bit.
     *
     * @param known how many of its first rows need not be compared
     */
    boolean beginsWith(StoredRows other, long known) throws IOException {
        try (Cursor own = from(known);
                Cursor theirs = other.from(known)) {
            while (theirs.hasRow() && own.hasRow() && own.key() == theirs.key() && own.hasCellsOf(theirs)) {
                own.skip();
                theirs.skip();
            }
            return !theirs.hasRow();
        }
    }

    Cursor from(long row) {
        return new Cursor(files, row, null);
    }

    /** Its other cells hold anything. */
    Cursor from(long row, BitSet columns) {
        return new Cursor(files, row, columns);
    }

    /** A place among the rows. Ask {@link #hasRow} before each use. */
    static final class Cursor implements AutoCloseable {
        /** Only so many rows are on the heap at once, since a block of the widest table takes 128 MiB. */
        private static final int TILE_ROWS = BlockDirectory.PIECE_ROWS;

        private final Deque<TableFile> files;
        private final BitSet columns;
        private final BlockBuffer buffer = new BlockBuffer();
        private long[] keys = {};
        private double[] cells = {};
        private int width;
        private BlockReader reader;
        private int endOfTile;
        private int rowInBlock;
        private long rowInFile;

        /** @param columns null for all */
        private Cursor(List<TableFile> files, long row, BitSet columns) {
            this.columns = columns;
            this.files = new ArrayDeque<>(files);
            this.rowInFile = row;
        }

        boolean hasRow() throws IOException {
            try {
                if (rowInBlock >= keys.length && !opensBlock()) {
                    return false;
                }
                if (rowInBlock >= endOfTile) {
                    loadTile();
                }
                return true;
            } catch (UncheckedIOException corrupt) {
                throw corrupt.getCause();
            }
        }

        long key() {
            return keys[rowInBlock];
        }

        /** Gives the row to the sink under that key, and moves on. */
        void send(long key, Sink sink) throws IOException {
            sink.accept(key, cells, firstCell());
            skip();
        }

        double cell(int column) {
            return cells[firstCell() + column];
        }

        void skip() {
            skip(1);
        }

        void skip(long rows) {
            rowInBlock = (int) Math.min(rowInBlock + rows, keys.length);
            rowInFile += rows;
        }

        boolean hasCellsOf(Cursor other) {
            int own = firstCell();
            int theirs = other.firstCell();
            return Arrays.equals(cells, own, own + width, other.cells, theirs, theirs + other.width);
        }

        private int firstCell() {
            return rowInBlock % TILE_ROWS * width;
        }

        private void loadTile() {
            int first = rowInBlock - rowInBlock % TILE_ROWS;
            int count = Math.min(TILE_ROWS, keys.length - first);
            MemorySegment tile =
                    reader.rows(columns == null ? ColumnSets.all(width) : columns, first, count, MemorySegment.NULL);
            cells = cells.length < count * width ? new double[count * width] : cells;
            MemorySegment.copy(tile, ValueLayout.JAVA_DOUBLE, 0, cells, 0, count * width);
            endOfTile = first + count;
        }

        private boolean opensBlock() {
            while (!files.isEmpty() && rowInFile >= files.element().footer().rows()) {
                rowInFile -= files.remove().footer().rows();
            }
            if (files.isEmpty()) {
                return false;
            }
            TableFile file = files.element();
            int block = (int) (rowInFile / Table.BLOCK_ROWS);
            width = file.footer().schema().size();
            rowInBlock = (int) (rowInFile % Table.BLOCK_ROWS);
            keys = file.keys(block, buffer, false);
            reader = file.open(block, buffer, false);
            endOfTile = 0;
            return true;
        }

        @Override
        public void close() {
            buffer.close();
        }
    }
}
