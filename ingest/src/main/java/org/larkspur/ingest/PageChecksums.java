package org.larkspur.ingest;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies the checksums that a Parquet file's writer gave its pages, if it gave any. DuckDB does not. */
final class PageChecksums {
    /** Writers give 0 or nothing for the offset of a page that is not there. */
    private static final String CHUNKS = """
            SELECT path_in_schema, least(nullif(dictionary_page_offset, 0), nullif(data_page_offset, 0)), total_compressed_size
            FROM parquet_metadata(@) WHERE num_values > 0""";

    private PageChecksums() {}

    static void verify(Path file, Statement statement) throws IOException, SQLException {
        try (FileChannel bytes = FileChannel.open(file);
                ResultSet chunks = statement.executeQuery(CHUNKS.replace("@", DuckDb.literal(file)))) {
            while (chunks.next()) {
                if (!isSound(bytes, chunks.getLong(2), chunks.getLong(3))) {
                    throw new ImportException(
                            "it is damaged: a page of column '%s' fails its checksum, or cannot be read. Export or copy it again"
                                    .formatted(chunks.getString(1)));
                }
            }
        }
    }

    private static boolean isSound(FileChannel bytes, long start, long length) {
        try {
            InputStream rest = new BufferedInputStream(Channels.newInputStream(bytes.position(start)));
            BoundedInputStream pages =
                    BoundedInputStream.builder().setInputStream(rest).get();
            while (pages.getCount() < length) {
                PageHeader page = Util.readPageHeader(pages);
                if (page.isSetCrc()) {
                    CRC32 crc = new CRC32();
                    IOUtils.copyLarge(
                            pages,
                            new CheckedOutputStream(OutputStream.nullOutputStream(), crc),
                            0,
                            page.getCompressed_page_size());
                    if ((int) crc.getValue() != page.getCrc()) {
                        return false;
                    }
                } else {
                    pages.skipNBytes(page.getCompressed_page_size());
                }
            }
            return true;
        } catch (IOException | RuntimeException _) {
            return false;
        }
    }
}
