package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.larkspur.algebra.Checksum;

/**
 * The start of a stored block. It gives the block's layout, the CRC32C of every {@link #PIECE_ROWS} rows if it is stored by rows,
 * and the CRC32C and the length of each column's chunk. The keys count as a last column.
 */
final class BlockDirectory {
    static final int PIECE_ROWS = 64;

    /** Blocks and their cells start on cache lines. */
    private static final int ALIGNMENT = 64;

    private static final int PIECES = Integer.BYTES;
    private static final int ENTRIES = PIECES + Table.BLOCK_ROWS / PIECE_ROWS * Integer.BYTES;
    private static final int ENTRY_BYTES = Integer.BYTES + Character.BYTES;

    private final ByteBuffer bytes;
    private final int[] starts;

    private BlockDirectory(byte[] stored, int cols) {
        bytes = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
        starts = new int[cols + 2];
        starts[0] = bytesFor(cols);
        for (int col = 0; col <= cols; col++) {
            starts[col + 1] = starts[col] + bytes.getChar(ENTRIES + col * ENTRY_BYTES + Integer.BYTES);
        }
    }

    static BlockDirectory of(MemorySegment block, int cols) {
        return new BlockDirectory(block.asSlice(0, bytesFor(cols)).toArray(ValueLayout.JAVA_BYTE), cols);
    }

    static int bytesFor(int cols) {
        return aligned(ENTRIES + (cols + 1) * ENTRY_BYTES);
    }

    static int aligned(int bytes) {
        return Math.ceilDiv(bytes, ALIGNMENT) * ALIGNMENT;
    }

    /** @param pieceChecksums none if the block is stored by columns */
    static byte[] encode(int[] pieceChecksums, List<byte[]> chunks) {
        ByteBuffer out = ByteBuffer.allocate(bytesFor(chunks.size() - 1)).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(pieceChecksums.length).asIntBuffer().put(pieceChecksums);
        out.position(ENTRIES);
        chunks.forEach(chunk -> out.putInt(Checksum.of(chunk)).putChar((char) chunk.length));
        return out.array();
    }

    boolean isByRows() {
        return bytes.getInt(0) > 0;
    }

    int pieceChecksum(int firstRow) {
        return bytes.getInt(PIECES + firstRow / PIECE_ROWS * Integer.BYTES);
    }

    int checksum(int col) {
        return bytes.getInt(ENTRIES + col * ENTRY_BYTES);
    }

    /** Within the block. A chunk ends where the next starts. */
    int start(int col) {
        return starts[col];
    }
}
