package org.larkspur.site.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.gate.view.ColumnStatistics;

/** Up to a block's rows on their way into a segment. */
final class RowBlock {
    /** Statistics are gathered down the columns of a tile of rows that fits the processor's cache. */
    private static final int TILE_ROWS = 64;

    private final int width;
    private final long[] keys = new long[Table.BLOCK_ROWS];
    private final double[] cells;
    private int rows;

    /** All that a segment needs of a block. */
    record Prepared(
            long[] keys, EncodedBlock encoded, byte[] fingerprints, byte[] hash, List<ColumnStatistics> statistics) {}

    RowBlock(int width) {
        this.width = width;
        this.cells = new double[Table.BLOCK_ROWS * width];
    }

    void add(long key, double[] row, int from) {
        System.arraycopy(row, from, cells, rows * width, width);
        keys[rows++] = key;
    }

    int rows() {
        return rows;
    }

    /** Does all the work that needs no other block, and leaves this one empty. */
    Prepared prepare() {
        for (int i = 0; i < rows * width; i++) {
            if (Double.isNaN(cells[i])) {
                cells[i] = Double.NaN; // One NaN, so that equal data hash alike.
            }
        }
        ByteBuffer prints = ByteBuffer.allocate(rows * Fingerprints.ROW_BYTES);
        for (int row = 0; row < rows; row++) {
            prints.putLong(keys[row]).putLong(Fingerprints.hash(cells, row * width, width));
        }
        EncodedBlock block = EncodedBlock.of(keys, cells, rows, width);
        Prepared prepared =
                new Prepared(Arrays.copyOf(keys, rows), block, prints.array(), hash(prints.array()), statistics());
        rows = 0;
        return prepared;
    }

    private byte[] hash(byte[] fingerprints) {
        MessageDigest digest = Sha256.begin();
        digest.update(fingerprints);
        ByteBuffer tile = ByteBuffer.allocate(TILE_ROWS * width * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int first = 0; first < rows; first += TILE_ROWS) {
            int count = Math.min(TILE_ROWS, rows - first) * width;
            tile.asDoubleBuffer().put(cells, first * width, count);
            digest.update(tile.array(), 0, count * Double.BYTES);
        }
        return digest.digest();
    }

    private List<ColumnStatistics> statistics() {
        List<ColumnTally> tallies =
                Stream.generate(ColumnTally::new).limit(width).toList();
        for (int first = 0; first < rows; first += TILE_ROWS) {
            int end = Math.min(rows, first + TILE_ROWS) * width;
            for (int column = 0; column < width; column++) {
                tallies.get(column).add(cells, first * width + column, end, width);
            }
        }
        return tallies.stream().map(ColumnTally::statistics).toList();
    }
}
