package org.larkspur.ingest;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Verifies the checksums of a Parquet file's pages that DuckDB passes over: the one in a page's header, if its writer gave any,
 * and the one that ends a GZIP stream. Of the other codecs only ZSTD may have one, which DuckDB compares.
 */
final class PageChecksums {
    /** Writers give 0 or nothing for the offset of a page that is not there. */
    private static final String CHUNKS = """
            SELECT path_in_schema, least(nullif(dictionary_page_offset, 0), nullif(data_page_offset, 0)), total_compressed_size,
                compression = 'GZIP' FROM parquet_metadata(@) WHERE num_values > 0""";

    private record Chunk(String column, long start, long length, boolean isGzip) {}

    private PageChecksums() {}

    static void verify(Path file, Statement statement) throws IOException, SQLException {
        List<Chunk> chunks = new ArrayList<>();
        try (ResultSet found = statement.executeQuery(CHUNKS.replace("@", DuckDb.literal(file)))) {
            while (found.next()) {
                chunks.add(new Chunk(found.getString(1), found.getLong(2), found.getLong(3), found.getBoolean(4)));
            }
        }
        Optional<Chunk> damaged =
                chunks.parallelStream().filter(chunk -> !isSound(file, chunk)).findFirst();
        if (damaged.isPresent()) {
            throw new ImportException(
                    "it is damaged: a page of column '%s' fails its checksum, or cannot be read. Export or copy it again"
                            .formatted(damaged.get().column));
        }
    }

    private static boolean isSound(Path file, Chunk chunk) {
        try (FileChannel bytes = FileChannel.open(file)) {
            InputStream rest = new BufferedInputStream(Channels.newInputStream(bytes.position(chunk.start)));
            BoundedInputStream pages =
                    BoundedInputStream.builder().setInputStream(rest).get();
            while (pages.getCount() < chunk.length) {
                if (!isSound(Util.readPageHeader(pages), pages, chunk.isGzip)) {
                    return false;
                }
            }
            return true;
        } catch (IOException | RuntimeException _) {
            return false;
        }
    }

    /** Reads the page that follows its header. */
    private static boolean isSound(PageHeader header, InputStream pages, boolean isGzip) throws IOException {
        int size = header.getCompressed_page_size();
        int plain = isGzip ? uncompressedBytes(header) : size;
        if (plain == size && !header.isSetCrc()) {
            pages.skipNBytes(size);
            return true;
        }
        CheckedInputStream page = new CheckedInputStream(
                BoundedInputStream.builder()
                        .setInputStream(pages)
                        .setMaxCount(size)
                        .setPropagateClose(false)
                        .get(),
                new CRC32());
        IOUtils.skipFully(page, plain);
        if (plain < size) {
            try (InputStream cells = new GzipCompressorInputStream(page, true)) {
                IOUtils.consume(cells);
            }
        }
        return !header.isSetCrc() || (int) page.getChecksum().getValue() == header.getCrc();
    }

    /** A page of the second version begins with its levels, and need not compress the rest either. */
    private static int uncompressedBytes(PageHeader header) {
        DataPageHeaderV2 second = header.getData_page_header_v2();
        if (second == null) {
            return 0;
        }
        return second.isIs_compressed()
                ? second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length()
                : header.getCompressed_page_size();
    }
}
