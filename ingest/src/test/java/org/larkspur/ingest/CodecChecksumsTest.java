package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of Parquet's codecs, GZIP always has a checksum of its own, and ZSTD may have one. */
class CodecChecksumsTest {
    /** The doubles 1234.56 and 7890.12. */
    private static final byte[] CELLS = HexFormat.of().parseHex("0ad7a3703d4a934085eb51b81ed2be40");

    /** The same as {@code zstd --check} writes them. */
    private static final byte[] ZSTD_FRAME =
            HexFormat.of().parseHex("28b52ffd24108100000ad7a3703d4a934085eb51b81ed2be40e5783ada");

    /** A run of two cells that are not null. */
    private static final byte[] LEVELS = {4, 1};

    @TempDir
    Path folder;

    @Test
    void aGzipPageMustMatchItsTrailer() throws IOException {
        byte[] page = gzip();
        assertReadUntilFlipped(CompressionCodec.GZIP, firstVersion(page), page, page.length - 10);
    }

    @Test
    void soMustOneWhoseLevelsAreNotCompressed() throws IOException {
        byte[] page = afterLevels(gzip());
        assertReadUntilFlipped(CompressionCodec.GZIP, secondVersion(page, true), page, page.length - 10);
    }

    @Test
    void aZstdPageMustMatchItsChecksum() throws IOException {
        byte[] page = ZSTD_FRAME.clone();
        assertReadUntilFlipped(CompressionCodec.ZSTD, firstVersion(page), page, page.length - 6);
    }

    @Test
    void aWriterMayLeaveAPageUncompressed() throws IOException {
        byte[] page = afterLevels(CELLS);
        write(CompressionCodec.GZIP, secondVersion(page, false), page);
        assertThat(Export.in(folder).column(0)).containsExactly(1234.56, 7890.12);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "gzip, PARQUET_VERSION v2", "zstd", "snappy", "brotli", "lz4_raw"})
    void aSoundFileIsReadInEveryCodec(String codec) throws Exception {
        Export.parquet(
                folder.resolve("loans.parquet"),
                "SELECT range AS key, range / 8 x, range % 3 y, NULL::DOUBLE z FROM range(5000)",
                ", ROW_GROUP_SIZE 2048, COMPRESSION " + codec);
        assertThat(Export.in(folder).rows()).hasSize(5000).containsEntry(4996L, List.of(624.5, 1.0, Double.NaN));
    }

    private void assertReadUntilFlipped(CompressionCodec codec, PageHeader header, byte[] page, int at)
            throws IOException {
        write(codec, header, page);
        assertThat(Export.in(folder).column(0)).containsExactly(1234.56, 7890.12);
        page[at] ^= 1;
        write(codec, header, page);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("it is damaged");
    }

    /** Without compression, so that a flipped bit changes one cell and nothing else. */
    private static byte[] gzip() throws IOException {
        GzipParameters stored = new GzipParameters();
        stored.setCompressionLevel(Deflater.NO_COMPRESSION);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream packed = new GzipCompressorOutputStream(bytes, stored)) {
            packed.write(CELLS);
        }
        return bytes.toByteArray();
    }

    private static byte[] afterLevels(byte[] cells) {
        return ByteBuffer.allocate(LEVELS.length + cells.length)
                .put(LEVELS)
                .put(cells)
                .array();
    }

    private static PageHeader firstVersion(byte[] page) {
        return new PageHeader(PageType.DATA_PAGE, CELLS.length, page.length)
                .setData_page_header(new DataPageHeader(2, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
    }

    private static PageHeader secondVersion(byte[] page, boolean compressed) {
        return new PageHeader(PageType.DATA_PAGE_V2, LEVELS.length + CELLS.length, page.length)
                .setData_page_header_v2(
                        new DataPageHeaderV2(2, 0, 2, Encoding.PLAIN, LEVELS.length, 0).setIs_compressed(compressed));
    }

    private void write(CompressionCodec codec, PageHeader header, byte[] page) throws IOException {
        byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(magic);
        Util.writePageHeader(header, out);
        out.write(page);
        int end = out.size();
        ColumnChunk chunk = new ColumnChunk(4)
                .setMeta_data(new ColumnMetaData(
                        Type.DOUBLE, List.of(Encoding.PLAIN), List.of("x"), codec, 2, end - 4L, end - 4L, 4));
        List<SchemaElement> schema = List.of(
                new SchemaElement("row").setNum_children(1),
                new SchemaElement("x")
                        .setType(Type.DOUBLE)
                        .setRepetition_type(
                                header.isSetData_page_header_v2()
                                        ? FieldRepetitionType.OPTIONAL
                                        : FieldRepetitionType.REQUIRED));
        Util.writeFileMetaData(new FileMetaData(1, schema, 2, List.of(new RowGroup(List.of(chunk), end - 4L, 2))), out);
        out.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(out.size() - end)
                .array());
        out.write(magic);
        Files.write(folder.resolve("loans.parquet"), out.toByteArray());
    }
}
