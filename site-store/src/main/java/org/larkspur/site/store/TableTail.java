package org.larkspur.site.store;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.Column;

/**
 * The bytes of a table's footer, found by the length and the checksum with which the file ends.
 *
 * @param start where they begin in the file
 */
public record TableTail(long start, DataInputStream fields) {
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** Empty if they fail that checksum. */
    public static Optional<TableTail> of(FileChannel file) throws IOException {
        long end = file.size() - TRAILER_BYTES;
        if (end < 0) {
            return Optional.empty();
        }
        DataInputStream trailer = read(file, end, TRAILER_BYTES);
        int length = trailer.readInt();
        if (length < Integer.BYTES
                || length > Math.min(end, 1 << 30)
                || !MappedFiles.matches(file, end - length, length, trailer.readInt())) {
            return Optional.empty();
        }
        return Optional.of(new TableTail(end - length, read(file, end - length, length)));
    }

    /** Reads a column's kind and levels. */
    public static Column column(String name, DataInputStream fields) throws IOException {
        Column.Kind kind = Column.Kind.valueOf(fields.readUTF());
        List<String> levels = new ArrayList<>();
        for (int left = fields.readInt(); left > 0; left--) {
            levels.add(fields.readUTF());
        }
        return new Column(name, kind, levels);
    }

    private static DataInputStream read(FileChannel file, long from, int length) throws IOException {
        byte[] bytes = Channels.newInputStream(file.position(from)).readNBytes(length);
        return new DataInputStream(new ByteArrayInputStream(bytes));
    }
}
