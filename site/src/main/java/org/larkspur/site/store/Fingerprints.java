package org.larkspur.site.store;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;

/**
 * A key and a hash for each row of a table, in key order. They are kept off the state disk, so that a new version can
 * be compared with the last even after the last one's data are gone.
 */
final class Fingerprints implements AutoCloseable {
    static final int ROW_BYTES = 2 * Long.BYTES;

    private static final int BUCKETS = 1 << 20;

    /** With so many different rows, two tables that were drawn apart cannot be nearly the same by chance. */
    private static final int SURELY_DISTINCTIVE = 10_000;

    private final DataInputStream in;
    private long left;
    private boolean ended;
    private long key;
    private long hash;

    private Fingerprints(Path file) throws IOException {
        left = rowsOf(file);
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

    static long rowsOf(Path file) throws IOException {
        return Files.size(file) / ROW_BYTES;
    }

    /** How many rows were changed, added or removed. */
    static long differingRows(Path before, Path after) throws IOException {
        try (Fingerprints old = new Fingerprints(before);
                Fingerprints fresh = new Fingerprints(after)) {
            long differing = 0;
            while (!(old.ended && fresh.ended)) {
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

    /** How many of the earlier rows have a key that the later ones lack. */
    static long keysDropped(Path before, Path after) throws IOException {
        try (Fingerprints old = new Fingerprints(before);
                Fingerprints fresh = new Fingerprints(after)) {
            long dropped = 0;
            for (; !old.ended; old.advance()) {
                while (!fresh.ended && fresh.key < old.key) {
                    fresh.advance();
                }
                if (fresh.ended || fresh.key > old.key) {
                    dropped++;
                } else {
                    fresh.advance();
                }
            }
            return dropped;
        }
    }

    /**
     * {@link #differingRows} for rows that are known by their cells alone. Empty unless most rows can be told apart that way: among
     * labels, 100 defaults and 90 cures would look like ten changes. Rows without keys have nothing else to be known by.
     */
    static OptionalLong differingButForKeys(Path before, Path after, boolean keyed) throws IOException {
        int[] surplus = new int[BUCKETS];
        count(after, surplus, 1);
        if (keyed
                && Arrays.stream(surplus).filter(rows -> rows > 0).count()
                        < Math.min(SURELY_DISTINCTIVE, rowsOf(after) / 2)) {
            return OptionalLong.empty();
        }
        count(before, surplus, -1);
        long added =
                Arrays.stream(surplus).filter(rows -> rows > 0).asLongStream().sum();
        return OptionalLong.of(Math.max(added, added + rowsOf(before) - rowsOf(after)));
    }

    private static void count(Path file, int[] buckets, int sign) throws IOException {
        try (Fingerprints rows = new Fingerprints(file)) {
            for (; !rows.ended; rows.advance()) {
                buckets[(int) rows.hash & (BUCKETS - 1)] += sign;
            }
        }
    }

    /** Writes the fingerprints that the table would have with only these columns, and with levels in place of their codes. */
    static void writeFor(TableFile table, List<String> names, Path own, Path target) throws IOException {
        Schema schema = table.footer().schema();
        int width = schema.size();
        int[] positions = names.stream().mapToInt(schema.names()::indexOf).toArray();
        double[] row = new double[positions.length];
        try (Fingerprints rows = new Fingerprints(own);
                BlockBuffer buffer = new BlockBuffer();
                DataOutputStream out =
                        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(target), 1 << 16))) {
            for (int block = 0; !rows.ended; block++) {
                double[] cells = table.read(block, buffer).toArray(ValueLayout.JAVA_DOUBLE);
                for (int first = 0; first < cells.length; first += width, rows.advance()) {
                    int from = first;
                    Arrays.setAll(
                            row, col -> decoded(schema.columns().get(positions[col]), cells[from + positions[col]]));
                    out.writeLong(rows.key);
                    out.writeLong(hash(row, 0, row.length));
                }
            }
        }
    }

    private static double decoded(Column column, double cell) {
        Optional<String> level = column.level(cell);
        return level.isPresent() ? level.get().hashCode() : cell;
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
