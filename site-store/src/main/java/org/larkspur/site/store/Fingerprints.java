package org.larkspur.site.store;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;

/**
 * A key and a hash for each row of a table, in key order, in a file for each segment. They are kept off the state disk, so that a new version can
 * be compared with the last even after the last one's data are gone.
 */
public final class Fingerprints implements AutoCloseable {
    static final int ROW_BYTES = 2 * Long.BYTES;

    private static final int BUCKETS = 1 << 20;

    /** With so many different rows, two tables that were drawn apart cannot be nearly the same by chance. */
    private static final int SURELY_DISTINCTIVE = 10_000;

    private final Iterator<Path> files;
    private DataInputStream in = new DataInputStream(InputStream.nullInputStream());
    private long left;
    private boolean ended;
    private long key;
    private long hash;

    /** How many rows, known by their keys, are gone, are new, or have other cells. */
    record Changes(long dropped, long added, long altered) {
        long rows() {
            return dropped + added + altered;
        }
    }

    private Fingerprints(List<Path> files) throws IOException {
        this.files = files.iterator();
        advance();
    }

    /** Guards an owner against mistakes, not against malice, so speed matters more than strength. */
    public static long hash(double[] cells, int from, int width) {
        long hash = width;
        for (int i = from; i < from + width; i++) {
            // Adding zero makes -0.0 and 0.0 the same, as they are to every sum.
            hash = (hash ^ Double.doubleToLongBits(cells[i] + 0.0)) * 0x9E37_79B9_7F4A_7C15L;
            hash = (hash ^ (hash >>> 32)) * 0xD6E8_FEB8_6659_FD93L;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    static long rowsOf(List<Path> files) throws IOException {
        long rows = 0;
        for (Path file : files) {
            rows += Files.size(file) / ROW_BYTES;
        }
        return rows;
    }

    /** The file's CRC32C, unless it cannot be read. */
    public static OptionalInt checksumOf(Path file) {
        try (CheckedInputStream bytes = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
            bytes.transferTo(OutputStream.nullOutputStream());
            return OptionalInt.of((int) bytes.getChecksum().getValue());
        } catch (IOException _) {
            return OptionalInt.empty();
        }
    }

    static Changes changes(List<Path> before, List<Path> after) throws IOException {
        try (Fingerprints old = new Fingerprints(before);
                Fingerprints fresh = new Fingerprints(after)) {
            long common = 0;
            long altered = 0;
            while (!old.ended && !fresh.ended) {
                int order = Long.compare(old.key, fresh.key);
                if (order == 0) {
                    common++;
                    altered += old.hash == fresh.hash ? 0 : 1;
                }
                if (order <= 0) {
                    old.advance();
                }
                if (order >= 0) {
                    fresh.advance();
                }
            }
            return new Changes(rowsOf(before) - common, rowsOf(after) - common, altered);
        }
    }

    /**
     * How many rows differ, if they are known by their cells alone. Empty unless most rows can be told apart that way: among
     * labels, 100 defaults and 90 cures would look like ten changes. Rows without keys have nothing else to be known by.
     */
    static OptionalLong differingButForKeys(List<Path> before, List<Path> after, boolean keyed) throws IOException {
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

    private static void count(List<Path> files, int[] buckets, int sign) throws IOException {
        try (Fingerprints rows = new Fingerprints(files)) {
            for (; !rows.ended; rows.advance()) {
                buckets[(int) rows.hash & (BUCKETS - 1)] += sign;
            }
        }
    }

    /** Writes each row's hash to one of the buckets, and equal hashes to the same. */
    static void shareOut(List<Path> files, DataOutputStream[] buckets) throws IOException {
        try (Fingerprints rows = new Fingerprints(files)) {
            for (; !rows.ended; rows.advance()) {
                buckets[Math.floorMod(rows.hash, buckets.length)].writeLong(rows.hash);
            }
        }
    }

    static void write(StoredRows segment, Path target) throws IOException {
        int width = segment.schema().size();
        write(segment, target, (cells, from) -> hash(cells, from, width));
    }

    private interface RowHash {
        long of(double[] cells, int from);
    }

    private static void write(RowSource rows, Path target, RowHash hash) throws IOException {
        try (DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(target), 1 << 16))) {
            rows.sendTo((key, cells, from) -> {
                out.writeLong(key);
                out.writeLong(hash.of(cells, from));
            });
        }
    }

    /** Writes the fingerprints that the table would have with only these columns, and with levels in place of their codes. */
    static void writeFor(RowSource table, List<String> names, Path target) throws IOException {
        Schema schema = table.schema();
        int[] positions = names.stream().mapToInt(schema.names()::indexOf).toArray();
        double[] row = new double[positions.length];
        write(table, target, (cells, from) -> {
            Arrays.setAll(row, col -> decoded(schema.columns().get(positions[col]), cells[from + positions[col]]));
            return hash(row, 0, row.length);
        });
    }

    static double decoded(Column column, double cell) {
        Optional<String> level = column.level(cell);
        return level.isPresent() ? level.get().hashCode() : cell;
    }

    /** The digest of the keys of a range of rows. */
    static KeyDigest digest(List<Path> files, long first, long rows, KeyTally tally) throws IOException {
        long start = 0;
        for (Path file : files) {
            long end = start + rowsOf(List.of(file));
            long from = Math.max(first, start);
            long to = Math.min(first + rows, end);
            if (from < to) {
                addKeys(file, from - start, to - from, tally);
            }
            start = end;
        }
        if (start < first + rows) {
            throw new EOFException("the table's fingerprints end before row " + (first + rows));
        }
        return tally.digest();
    }

    private static void addKeys(Path file, long first, long rows, KeyTally tally) throws IOException {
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
    }

    private void advance() throws IOException {
        while (left == 0 && files.hasNext()) {
            Path file = files.next();
            in.close();
            left = rowsOf(List.of(file));
            in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16));
        }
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
