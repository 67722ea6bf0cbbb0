package org.larkspur.site.store;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.view.ColumnStatistics;

/**
 * What follows the cells and the keys in a table's file. After it come its own length and checksum.
 *
 * @param secretMark which secret the key digest was made under
 * @param checksums the CRC32C of each block's cells
 * @param keyChecksums the CRC32C of each block's keys
 */
record Footer(
        SegmentId id,
        Schema schema,
        long rows,
        double meanKey,
        long meanKeyRest,
        KeyDigest keys,
        long secretMark,
        List<ColumnStatistics> statistics,
        int[] checksums,
        int[] keyChecksums) {
    private static final int FORMAT = 2;

    boolean hasKeys() {
        return !Double.isNaN(meanKey);
    }

    int blocks() {
        return checksums.length;
    }

    long keysStart() {
        return rows * rowBytes();
    }

    int rowsIn(int block) {
        return (int) Math.min(Table.BLOCK_ROWS, rows - (long) block * Table.BLOCK_ROWS);
    }

    /** Whether that block's cells and keys are in the file as they were written. */
    boolean matches(FileChannel file, int block) throws IOException {
        long first = (long) block * Table.BLOCK_ROWS;
        long count = rowsIn(block);
        return MappedFiles.matches(file, first * rowBytes(), count * rowBytes(), checksums[block])
                && MappedFiles.matches(file, keysStart() + first * Long.BYTES, count * Long.BYTES, keyChecksums[block]);
    }

    ByteBuffer encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeInt(FORMAT);
        out.writeUTF(id.hex());
        out.writeLong(rows);
        out.writeDouble(meanKey);
        out.writeLong(meanKeyRest);
        out.writeLong(keys.high());
        out.writeLong(keys.low());
        out.writeLong(secretMark);
        out.writeInt(schema.size());
        for (int i = 0; i < schema.size(); i++) {
            ColumnStatistics column = statistics.get(i);
            write(schema.columns().get(i), out);
            out.writeDouble(column.min());
            out.writeDouble(column.max());
            out.writeDouble(column.mean());
            out.writeDouble(column.deviation());
            out.writeLong(column.nonZero());
            out.writeLong(column.nonFinite());
        }
        for (int block = 0; block < checksums.length; block++) {
            out.writeInt(checksums[block]);
            out.writeInt(keyChecksums[block]);
        }
        byte[] body = bytes.toByteArray();
        out.writeInt(body.length);
        out.writeInt(Checksum.of(body));
        return ByteBuffer.wrap(bytes.toByteArray());
    }

    private static void write(Column column, DataOutputStream out) throws IOException {
        out.writeUTF(column.name());
        out.writeUTF(column.kind().name());
        out.writeInt(column.levels().size());
        for (String level : column.levels()) {
            out.writeUTF(level);
        }
    }

    /** Empty if the file does not end in a sound footer of this format, just after the rows that it describes. */
    static Optional<Footer> of(FileChannel file) throws IOException {
        Optional<TableTail> tail = TableTail.of(file);
        if (tail.isEmpty() || tail.get().fields().readInt() != FORMAT) {
            return Optional.empty();
        }
        return Optional.of(decode(tail.get().fields()))
                .filter(footer -> footer.keysStart() + footer.rows * Long.BYTES
                        == tail.get().start());
    }

    long rowBytes() {
        return (long) schema.size() * Double.BYTES;
    }

    private static Footer decode(DataInputStream in) throws IOException {
        SegmentId id = new SegmentId(in.readUTF());
        long rows = in.readLong();
        double meanKey = in.readDouble();
        long meanKeyRest = in.readLong();
        KeyDigest keys = new KeyDigest(in.readLong(), in.readLong());
        long secretMark = in.readLong();
        List<Column> columns = new ArrayList<>();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            columns.add(TableTail.column(in.readUTF(), in));
            statistics.add(new ColumnStatistics(
                    in.readDouble(), in.readDouble(), in.readDouble(), in.readDouble(), in.readLong(), in.readLong()));
        }
        int[] checksums = new int[Math.toIntExact(Math.ceilDiv(rows, Table.BLOCK_ROWS))];
        int[] keyChecksums = new int[checksums.length];
        for (int block = 0; block < checksums.length; block++) {
            checksums[block] = in.readInt();
            keyChecksums[block] = in.readInt();
        }
        return new Footer(
                id,
                new Schema(columns),
                rows,
                meanKey,
                meanKeyRest,
                keys,
                secretMark,
                statistics,
                checksums,
                keyChecksums);
    }
}
