package org.larkspur.site.store;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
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
 * What follows the cells in a table's file. After it come its own length and checksum.
 *
 * @param secretMark which secret the key digest was made under
 * @param checksums the CRC32C of each block
 */
record Footer(
        TableId id,
        Schema schema,
        long rows,
        double meanKey,
        long meanKeyRest,
        KeyDigest keys,
        long secretMark,
        List<ColumnStatistics> statistics,
        int[] checksums) {
    private static final int FORMAT = 1;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    boolean hasKeys() {
        return !Double.isNaN(meanKey);
    }

    /** A double holds any smaller mean, and that of more distinct keys, which is rounded to a multiple of 2,048. */
    boolean mayLackMeanKeyRest() {
        return meanKeyRest == 0 && Math.abs(meanKey) >= 0x1p53 && rows <= 8192;
    }

    ByteBuffer encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeInt(FORMAT);
        out.writeUTF(id.hex());
        out.writeLong(rows);
        out.writeDouble(meanKey);
        out.writeLong(keys.high());
        out.writeLong(keys.low());
        out.writeLong(secretMark);
        out.writeInt(schema.size());
        for (int i = 0; i < schema.size(); i++) {
            ColumnStatistics column = statistics.get(i);
            out.writeUTF(schema.columns().get(i).name());
            out.writeDouble(column.min());
            out.writeDouble(column.max());
            out.writeDouble(column.mean());
            out.writeDouble(column.deviation());
            out.writeLong(column.nonZero());
            out.writeLong(column.nonFinite());
        }
        for (int checksum : checksums) {
            out.writeInt(checksum);
        }
        for (Column column : schema.columns()) {
            out.writeUTF(column.kind().name());
            out.writeInt(column.levels().size());
            for (String level : column.levels()) {
                out.writeUTF(level);
            }
        }
        if (meanKeyRest != 0) {
            out.writeLong(meanKeyRest);
        }
        byte[] body = bytes.toByteArray();
        out.writeInt(body.length);
        out.writeInt(Checksum.of(body));
        return ByteBuffer.wrap(bytes.toByteArray());
    }

    /** Empty if the file does not end in a sound footer of this format, just after the cells that it describes. */
    static Optional<Footer> of(FileChannel file) throws IOException {
        long end = file.size() - TRAILER_BYTES;
        if (end < 0) {
            return Optional.empty();
        }
        DataInputStream trailer = read(file, end, TRAILER_BYTES);
        int length = trailer.readInt();
        if (length < Integer.BYTES || length > Math.min(end, 1 << 30)) {
            return Optional.empty();
        }
        if (!MappedFiles.matches(file, end - length, length, trailer.readInt())) {
            return Optional.empty();
        }
        DataInputStream body = read(file, end - length, length);
        return body.readInt() != FORMAT
                ? Optional.empty()
                : Optional.of(decode(body)).filter(footer -> footer.rows * footer.rowBytes() == end - length);
    }

    private static DataInputStream read(FileChannel file, long from, int length) throws IOException {
        byte[] bytes = Channels.newInputStream(file.position(from)).readNBytes(length);
        return new DataInputStream(new ByteArrayInputStream(bytes));
    }

    long rowBytes() {
        return (long) schema.size() * Double.BYTES;
    }

    private static Footer decode(DataInputStream in) throws IOException {
        TableId id = new TableId(in.readUTF());
        long rows = in.readLong();
        double meanKey = in.readDouble();
        KeyDigest keys = new KeyDigest(in.readLong(), in.readLong());
        long secretMark = in.readLong();
        List<String> columns = new ArrayList<>();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            columns.add(in.readUTF());
            statistics.add(new ColumnStatistics(
                    in.readDouble(), in.readDouble(), in.readDouble(), in.readDouble(), in.readLong(), in.readLong()));
        }
        int[] checksums = new int[Math.toIntExact(Math.ceilDiv(rows, Table.BLOCK_ROWS))];
        for (int block = 0; block < checksums.length; block++) {
            checksums[block] = in.readInt();
        }
        Schema schema = in.available() == 0 ? Schema.numeric(columns) : typed(columns, in);
        long meanKeyRest = in.available() == 0 ? 0 : in.readLong();
        return new Footer(id, schema, rows, meanKey, meanKeyRest, keys, secretMark, statistics, checksums);
    }

    /** A footer that was written before columns had kinds ends without them. */
    private static Schema typed(List<String> names, DataInputStream in) throws IOException {
        List<Column> columns = new ArrayList<>();
        for (String name : names) {
            Column.Kind kind = Column.Kind.valueOf(in.readUTF());
            List<String> levels = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                levels.add(in.readUTF());
            }
            columns.add(new Column(name, kind, levels));
        }
        return new Schema(columns);
    }
}
