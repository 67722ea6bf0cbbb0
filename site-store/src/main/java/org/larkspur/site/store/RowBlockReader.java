package org.larkspur.site.store;

import static org.larkspur.site.store.BlockDirectory.PIECE_ROWS;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.larkspur.kernels.columns.RowAssembler;

/** Reads a mapped block that is stored by rows. A few columns are picked out and checked by themselves. For more, whole rows are copied. */
final class RowBlockReader extends StoredBlockReader {
    /** So many bytes and their source fit in the first-level cache, from which they are taken into the checksum. */
    private static final int BYTES_AT_ONCE = 16 << 10;

    private static final ValueLayout.OfDouble CELL =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final BitSet wanted = new BitSet();

    /** Where each column that was picked out lies in the block's private copy. */
    private final Map<Integer, Integer> gathered = new HashMap<>();

    RowBlockReader(BlockCopy block) {
        super(block);
    }

    /** For a block that comes off the disk, where no page holds only some of the columns. */
    static BlockReader whole(BlockCopy block) {
        int cols = block.original.cols();
        int start = block.directory.start(0);
        int end = block.directory.start(cols);
        int pieceBytes = PIECE_ROWS * cols * Double.BYTES;
        block.buffer.decoding().close();
        block.fetch(ColumnSets.all(cols));
        for (int at = start, row = 0; at < end; at += pieceBytes, row += PIECE_ROWS) {
            block.check(at, Math.min(end, at + pieceBytes), block.directory.pieceChecksum(row));
        }
        return new Checked(block.bytes.asSlice(start, end - start).asReadOnly(), cols);
    }

    @Override
    BitSet fill(BitSet columns, int from, int to, MemorySegment rows) {
        wanted.or(columns);
        if (!ColumnSets.areFew(wanted, cols)) {
            copyRows(from, to, rows);
            return ColumnSets.all(cols);
        }
        RowAssembler.Source picked = (col, out) -> {
            long at = gathered.computeIfAbsent(col, this::gather);
            MemorySegment.copy(block.bytes, CELL, at + (long) from * Double.BYTES, out, from, to - from);
        };
        block.buffer.decoding().assembler.write(picked, columns, from, to, rows, cols);
        return columns;
    }

    private int gather(int col) {
        int length = block.original.rows() * Double.BYTES;
        int at = gathered.size() * length;
        block.gather(col, at);
        block.check(at, at + length, block.directory.checksum(col));
        return at;
    }

    private void copyRows(int from, int to, MemorySegment rows) {
        for (int first = from - from % PIECE_ROWS; first < to; first += PIECE_ROWS) {
            int end = Math.min(first + PIECE_ROWS, block.original.rows());
            long bytes = (end - first) * rowBytes;
            if (first >= from && end <= to) {
                copyPiece(first, rows.asSlice((first - from) * rowBytes, bytes));
            } else {
                copyPiece(first, block.bytes.asSlice(0, bytes));
                int start = Math.max(first, from);
                long part = (Math.min(end, to) - start) * rowBytes;
                MemorySegment.copy(block.bytes, (start - first) * rowBytes, rows, (start - from) * rowBytes, part);
            }
        }
    }

    private void copyPiece(int firstRow, MemorySegment into) {
        long start = block.directory.start(0) + firstRow * rowBytes;
        ByteBuffer view = into.asByteBuffer();
        CRC32C crc = new CRC32C();
        for (int from = 0, to; from < view.capacity(); from = to) {
            to = Math.min(view.capacity(), from + BYTES_AT_ONCE);
            block.copy(start + from, into, from, to - from);
            crc.update(view.limit(to));
        }
        block.require(crc, block.directory.pieceChecksum(firstRow));
    }
}
