package org.larkspur.site.store;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.larkspur.algebra.catalog.KeyDigest;

/**
 * A key and a hash for each row of a table, in key order. They are kept off the state disk, so that a new version can
 * be compared with the last even after the last one's data are gone.
 */
final class Fingerprints implements AutoCloseable {
    static final int ROW_BYTES = 2 * Long.BYTES;

    private final DataInputStream in;
    private long left;
    private boolean ended;
    private long key;
    private long hash;

    private Fingerprints(Path file) throws IOException {
        left = Files.size(file) / ROW_BYTES;
        in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16));
        advance();
    }

    /** Guards an owner against mistakes, not against malice, so speed matters more than strength. */
    static long hash(double[] cells, int from, int width) {
        long hash = width;
        for (int i = from; i < from + width; i++) {
            // Adding zero makes -0.0 and 0.0 the same, as they are to every sum.
            hash = (hash ^ Double.doubleToLongBits(cells[i] + 0.0)) * 0x9E37_79B9_7F4A_7C15L;
            hash = (hash ^ (hash >>> 32)) * 0xD6E8_FEB8_6659_FD93L;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    /** How many rows were changed, added or removed, counting no further than {@code enough}. */
    static long differingRows(Path before, Path after, long enough) throws IOException {
        try (Fingerprints old = new Fingerprints(before);
                Fingerprints fresh = new Fingerprints(after)) {
            long differing = 0;
            while (differing < enough && !(old.ended && fresh.ended)) {
                int order = old.ended ? 1 : fresh.ended ? -1 : Long.compare(old.key, fresh.key);
                if (order != 0 || old.hash != fresh.hash) {
                    differing++;
                }
                if (order <= 0) {
                    old.advance();
                }
                if (order >= 0) {
                    fresh.advance();
                }
            }
            return differing;
        }
    }

    /** The digest of the keys of a range of rows. */
    static KeyDigest digest(Path file, long first, long rows, KeyTally tally) throws IOException {
        long[] keys = new long[Table.BLOCK_ROWS];
        byte[] bytes = new byte[keys.length * ROW_BYTES];
        try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
            in.skipNBytes(first * ROW_BYTES);
            for (long left = rows; left > 0; left -= keys.length) {
                int count = (int) Math.min(left, keys.length);
                in.readFully(bytes, 0, count * ROW_BYTES);
                ByteBuffer read = ByteBuffer.wrap(bytes);
                Arrays.setAll(keys, row -> read.getLong(row * ROW_BYTES));
                tally.add(keys, count);
            }
        }
        return tally.digest();
    }

    private void advance() throws IOException {
        ended = left-- <= 0;
        if (!ended) {
            key = in.readLong();
            hash = in.readLong();
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
