package org.larkspur.site.store;

import com.github.benmanes.caffeine.cache.Interner;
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
 * What follows the blocks in a segment's file. After it come its own length and checksum.
 *
 * @param secretMark which secret the key digest was made under
 */
record Footer(
        SegmentId id,
        Schema schema,
        long rows,
        boolean hasKeys,
        KeyDigest keys,
        long secretMark,
        List<ColumnStatistics> statistics,
        BlockIndex blocks) {
    private static final int FORMAT = 3;

    /** A table may have hundreds of segments, and thousands of levels. */
    private static final Interner<Schema> SCHEMAS = Interner.newWeakInterner();

    int rowsIn(int block) {
        return (int) Math.min(Table.BLOCK_ROWS, rows - (long) block * Table.BLOCK_ROWS);
    }

    /** Whether that block's cells and keys are in the file as they were written. */
    boolean matches(FileChannel file, int block) throws IOException {
        return MappedFiles.matches(file, blocks.start(block), blocks.length(block), blocks.checksum(block));
    }

    ByteBuffer encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeInt(FORMAT);
        out.writeUTF(id.hex());
        out.writeLong(rows);
        out.writeBoolean(hasKeys);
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
        blocks.write(out);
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
                .filter(footer -> footer.blocks.bytes() == tail.get().start());
    }

    /** What a row takes in the file, on average. */
    long storedRowBytes() {
        return Math.ceilDiv(blocks.bytes(), rows);
    }

    /** Once it is decoded. */
    long rowBytes() {
        return (long) schema.size() * Double.BYTES;
    }

    private static Footer decode(DataInputStream in) throws IOException {
        SegmentId id = new SegmentId(in.readUTF());
        long rows = in.readLong();
        boolean hasKeys = in.readBoolean();
        KeyDigest keys = new KeyDigest(in.readLong(), in.readLong());
        long secretMark = in.readLong();
        List<Column> columns = new ArrayList<>();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            columns.add(TableTail.column(in.readUTF(), in));
            statistics.add(new ColumnStatistics(
                    in.readDouble(), in.readDouble(), in.readDouble(), in.readDouble(), in.readLong(), in.readLong()));
        }
        BlockIndex blocks = BlockIndex.read(in, Math.toIntExact(Math.ceilDiv(rows, Table.BLOCK_ROWS)));
        return new Footer(id, SCHEMAS.intern(new Schema(columns)), rows, hasKeys, keys, secretMark, statistics, blocks);
    }
}
