package org.larkspur.site.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.Checksum;
import org.larkspur.kernels.columns.ChunkEncoder;
import org.larkspur.kernels.columns.KeyChunk;

/**
 * A block as it is stored: a {@link BlockDirectory}, the cells, and the keys. The cells are a compressed chunk for each column.
 * If that saves little they are plain rows, which a scan need not transpose ({@code journal/1716}).
 *
 * @param cellsChecksum the CRC32C of the cells as {@link Table#read} gives them
 */
record EncodedBlock(byte[] bytes, int checksum, int directoryChecksum, int cellsChecksum) {
    private static final double MOST_SHARE_AS_COLUMNS = 0.75;

    /** Columns are taken out of the rows a cache line at a time. */
    private static final int COLUMNS_AT_ONCE = 8;

    /** Any thread may call it. The cells come row after row. */
    static EncodedBlock of(long[] keys, double[] cells, int rows, int cols) {
        ByteBuffer plain = ByteBuffer.allocate(rows * cols * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        plain.asDoubleBuffer().put(cells, 0, rows * cols);
        List<byte[]> chunks = chunks(cells, rows, cols, ChunkEncoder::encode);
        boolean byRows = lengthOf(chunks) > MOST_SHARE_AS_COLUMNS * plain.capacity();
        if (byRows) {
            chunks = chunks(cells, rows, cols, EncodedBlock::unencoded);
        }
        chunks.add(KeyChunk.encode(keys, rows));

        byte[] directory = BlockDirectory.encode(byRows ? pieceChecksums(plain, cols) : new int[0], chunks);
        List<byte[]> parts = byRows ? List.of(plain.array(), chunks.getLast()) : chunks;
        ByteBuffer block = ByteBuffer.allocate(BlockDirectory.aligned(directory.length + lengthOf(parts)));
        block.put(directory);
        parts.forEach(block::put);
        return new EncodedBlock(block.array(), Checksum.of(block.array()), Checksum.of(directory), Checksum.of(plain));
    }

    /** Of a block that is stored by columns, with its directory and keys. */
    static long mostBytesAsColumns(int cols) {
        return BlockDirectory.bytesFor(cols)
                + (long) ((MOST_SHARE_AS_COLUMNS * cols + 2) * Table.BLOCK_ROWS * Double.BYTES);
    }

    private static List<byte[]> chunks(double[] cells, int rows, int cols, Function<long[], byte[]> encoder) {
        List<byte[]> chunks = new ArrayList<>(cols + 1);
        long[][] columns = new long[Math.min(cols, COLUMNS_AT_ONCE)][rows];
        for (int first = 0; first < cols; first += COLUMNS_AT_ONCE) {
            int count = Math.min(COLUMNS_AT_ONCE, cols - first);
            for (int row = 0; row < rows; row++) {
                for (int k = 0; k < count; k++) {
                    columns[k][row] = Double.doubleToRawLongBits(cells[row * cols + first + k]);
                }
            }
            for (int k = 0; k < count; k++) {
                chunks.add(encoder.apply(columns[k]));
            }
        }
        return chunks;
    }

    private static byte[] unencoded(long[] column) {
        ByteBuffer bytes = ByteBuffer.allocate(column.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(column);
        return bytes.array();
    }

    private static int[] pieceChecksums(ByteBuffer plain, int cols) {
        int piece = BlockDirectory.PIECE_ROWS * cols * Double.BYTES;
        return IntStream.iterate(0, from -> from < plain.capacity(), from -> from + piece)
                .map(from -> Checksum.of(plain.slice(from, Math.min(piece, plain.capacity() - from))))
                .toArray();
    }

    private static int lengthOf(List<byte[]> parts) {
        return parts.stream().mapToInt(part -> part.length).sum();
    }
}
