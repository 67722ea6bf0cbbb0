package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.ingest.BorrowerColumns;

/** Some neighbouring columns of a stored table. Nothing that is read from it has a cell of the others. */
final class NarrowedTable implements StoredTable {
    private final MappedTable stored;
    private final int firstColumn;
    private final Holding holding;
    private final int rowsPerPerson;
    private final List<Run> segments;
    private final BlockChecksums checksums = new BlockChecksums(this);

    NarrowedTable(MappedTable stored, int firstColumn, Holding holding, int rowsPerPerson) {
        this.stored = stored;
        this.firstColumn = firstColumn;
        this.holding = holding;
        this.rowsPerPerson = rowsPerPerson;
        this.segments = stored.segments(footer -> Sha256.hex(footer.id().hex() + " " + firstColumn + " " + cols()));
    }

    static NarrowedTable hidingBorrowers(MappedTable stored, int rowsPerPerson) {
        Schema visible = BorrowerColumns.without(stored.holding().schema());
        return new NarrowedTable(stored, 0, stored.holding().withSchema(visible), rowsPerPerson);
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        BitSet all = ColumnSets.all(cols());
        int count = (int) Math.min(BLOCK_ROWS, rows() - (long) index * BLOCK_ROWS);
        return open(index, all, buffer).rows(all, 0, count, MemorySegment.NULL);
    }

    @Override
    public BlockReader open(int index, BitSet expected, BlockBuffer buffer) {
        return new Reader(stored.open(index, asStored(expected), buffer), buffer.inner());
    }

    private BitSet asStored(BitSet columns) {
        return firstColumn == 0
                ? columns
                : ColumnSets.of(columns.stream().map(col -> col + firstColumn).toArray());
    }

    private final class Reader implements BlockReader {
        private final BlockReader wide;
        private final BlockBuffer spare;
        private final BitSet filled = new BitSet();
        private MemorySegment lastRoom;
        private int lastFirst;
        private int lastCount;
        private MemorySegment copy;

        Reader(BlockReader wide, BlockBuffer spare) {
            this.wide = wide;
            this.spare = spare;
        }

        @Override
        public MemorySegment rows(BitSet columns, int first, int count, MemorySegment room) {
            if (first != lastFirst || count != lastCount || room != lastRoom) {
                lastFirst = first;
                lastCount = count;
                lastRoom = room;
                filled.clear();
                long bytes = (long) count * cols() * Double.BYTES;
                copy = (room.byteSize() < bytes ? spare.pagesFor(bytes) : room).asSlice(0, bytes);
            }
            BitSet missing = ColumnSets.without(columns, filled);
            if (!missing.isEmpty()) {
                BitSet wanted = ColumnSets.areFew(missing, cols()) ? missing : span(missing);
                fill(wanted, wide.rows(asStored(wanted), first, count, MemorySegment.NULL));
                filled.or(wanted);
            }
            return copy.asReadOnly();
        }

        /** One copy for each row costs less than several, even with the columns in between. */
        private static BitSet span(BitSet columns) {
            BitSet span = new BitSet();
            span.set(columns.nextSetBit(0), columns.length());
            return span;
        }

        private void fill(BitSet columns, MemorySegment from) {
            long width = stored.cols();
            long ownWidth = cols();
            for (int col = columns.nextSetBit(0), end; col >= 0; col = columns.nextSetBit(end)) {
                end = columns.nextClearBit(col);
                for (int row = 0; row < lastCount; row++) {
                    long source = (row * width + firstColumn + col) * Double.BYTES;
                    long target = (row * ownWidth + col) * Double.BYTES;
                    if (end == col + 1) {
                        copy.set(
                                ValueLayout.JAVA_LONG_UNALIGNED,
                                target,
                                from.get(ValueLayout.JAVA_LONG_UNALIGNED, source));
                    } else {
                        MemorySegment.copy(from, source, copy, target, (long) (end - col) * Double.BYTES);
                    }
                }
            }
        }

        @Override
        public BitSet filled() {
            return filled;
        }

        @Override
        public long bytes() {
            return wide.bytes();
        }
    }

    @Override
    public double[] uncheckedRow(long row, int[] columns) {
        return stored.uncheckedRow(
                row, Arrays.stream(columns).map(col -> col + firstColumn).toArray());
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return stored.statistics(firstColumn + column);
    }

    @Override
    public List<Earlier> beginnings() {
        return stored.beginnings();
    }

    @Override
    public Changes changes(String view) {
        return stored.changes(view);
    }

    @Override
    public int rowsPerPerson() {
        return rowsPerPerson;
    }

    @Override
    public List<Run> segments() {
        return segments;
    }

    @Override
    public int checksum(int block) {
        return checksums.of(block);
    }
}
