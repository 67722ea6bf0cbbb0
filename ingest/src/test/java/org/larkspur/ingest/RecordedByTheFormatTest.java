package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.parquet;
import static org.larkspur.ingest.Export.write;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Column;

/** Checksums, the end of a gzip stream, and the types that Arrow and pandas note. */
class RecordedByTheFormatTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(shorts = {0, 1, 2, 3})
    void aDurationIsInDaysWhateverItsUnit(short unit) throws Exception {
        FlatBufferBuilder buffer = new FlatBufferBuilder();
        int field = Field.createField(
                buffer, buffer.createString("x"), true, Type.Duration, Duration.createDuration(buffer, unit), 0, 0, 0);
        long hour = 3600 * Math.powExact(1000L, unit);
        withArrowField("SELECT unnest([36, -6, 24000, NULL])::BIGINT * " + hour + " x", buffer, field);
        assertThat(Export.drafted(folder).column(0)).containsExactly(1.5, -0.25, 1000.0, Double.NaN);
    }

    /** 2024-01-01 is day 19723. */
    @ParameterizedTest
    @CsvSource({"D, 19723", "M, 648", "Q-DEC, 216", "Y-DEC, 54"})
    void aPeriodIsItsFirstDay(String frequency, int stored) throws Exception {
        periods(frequency, stored);
        Export export = Export.drafted(folder);
        assertThat(export.columns().getFirst().kind()).isEqualTo(Column.Kind.DATE);
        assertThat(export.column(0)).containsExactly(19723.0);
    }

    @Test
    void aFiscalQuarterIsRefused() throws Exception {
        periods("Q-MAR", 216);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("column 'x' has periods");
    }

    /**
     * By pyarrow, of frames with a RangeIndex named "key". One lacks its first 100 rows, and the other was sorted, so the range
     * fits neither.
     */
    @ParameterizedTest
    @ValueSource(strings = {"pandas-sliced.parquet", "pandas-sorted.parquet"})
    void aRangeThatPandasNotedIsNoKey(String name) throws IOException {
        Files.copy(Path.of("src/test/resources/parquet", name), folder.resolve("loans.parquet"));
        assertThat(SourceFiles.open(Export.sourceIn(folder), SchemaFile.NONE).hasKeys())
                .isFalse();
    }

    @Test
    void aPartWithoutAnyDurationNeedsNoUnit() throws IOException {
        Path parts =
                write(folder.resolve("loans/part-1.csv"), "key,delay\n1,\n").getParent();
        Files.copy(Path.of("src/test/resources/parquet/pandas-durations.parquet"), parts.resolve("part-2.parquet"));
        assertThat(Export.in(folder).rows()).hasSizeGreaterThan(1).containsEntry(1L, List.of(Double.NaN));
        assertThat(SourceFiles.open(parts, SchemaFile.NONE).currencies("")).containsEntry("delay", "elapsed days");
    }

    @Test
    void theIntervalsOfSparkAreDaysOrAreNamed() throws Exception {
        String note = """
                , KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '{"type": "struct", "fields": [
                {"name": "a", "type": "interval day"}, {"name": "b", "type": "interval hour to second"},
                {"name": "c", "type": "long"}, {"name": "d", "type": "interval year"}]}'}""";
        parquet(folder.resolve("loans.parquet"), "SELECT 172800000000 a, -43200000000 b, 86400000000 c", note);
        assertThat(Export.in(folder).rows().values()).containsExactly(List.of(2.0, -0.5, 864e8));

        parquet(folder.resolve("loans.parquet"), "SELECT 24 d", note);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("column 'd' has intervals of years");
    }

    @Test
    void theDurationsOfFastparquetAreNotCalledDamage() throws IOException {
        Files.copy(
                Path.of("src/test/resources/parquet/fastparquet-durations.parquet"), folder.resolve("loans.parquet"));
        assertThatThrownBy(() -> Export.in(folder))
                .hasMessageContaining("column 'delay' has durations stored as times");
    }

    /** By pyarrow. The nearest such float to 9999 is 10000. */
    @Test
    void aFloatOf16BitsIsReadAsItIsStored() throws IOException {
        Files.copy(Path.of("src/test/resources/parquet/pandas-halves.parquet"), folder.resolve("loans.parquet"));
        write(folder.resolve("loans.format.json"), "{\"missing\": [\"9999\"]}");
        assertThat(Export.in(folder).column(0))
                .containsExactly(0.7998046875, -12.34375, 0x1p-24, 65504.0, Double.NaN, Double.NaN);
    }

    @Test
    void aPageMustMatchItsChecksum() throws Exception {
        Path file = parquet(
                folder.resolve("loans.parquet"),
                "SELECT range + 0.5::DOUBLE x FROM range(200)",
                ", COMPRESSION uncompressed");
        byte[] bytes = withChecksum(Files.readAllBytes(file));
        Files.write(file, bytes);
        assertThat(Export.in(folder).rows()).hasSize(200);
        bytes[800] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("column 'x' fails its checksum");
    }

    @Test
    void onlyAWholeMemberMayFollowAGzipMember() throws IOException {
        assertThat(gzipFollowedBy(gzip("2,8\n")).column(0)).containsExactly(7.0, 8.0);
        assertThatThrownBy(() -> gzipFollowedBy("2,8\n".getBytes(StandardCharsets.UTF_8)))
                .hasMessageContaining("after its end");
        assertThatThrownBy(() -> gzipFollowedBy(Arrays.copyOf(gzip("2,8\n"), 6)))
                .hasMessageContaining("cut short");
    }

    private Export gzipFollowedBy(byte[] more) throws IOException {
        Files.write(Files.write(folder.resolve("loans.csv.gz"), gzip("key,x\n1,7\n")), more, StandardOpenOption.APPEND);
        return Export.in(folder);
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream packed = new GZIPOutputStream(bytes)) {
            packed.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    /** For a file of one page, since DuckDB writes no checksums. */
    private static byte[] withChecksum(byte[] file) throws IOException {
        ByteArrayInputStream in = new ByteArrayInputStream(file);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        byte[] magic = in.readNBytes(4);
        PageHeader header = Util.readPageHeader(in);
        byte[] page = in.readNBytes(header.getCompressed_page_size());
        FileMetaData footer = Util.readFileMetaData(in);
        CRC32 crc = new CRC32();
        crc.update(page);
        out.write(magic);
        Util.writePageHeader(header.setCrc((int) crc.getValue()), out);
        out.write(page);
        int end = out.size();
        footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data().setTotal_compressed_size(end - 4L);
        Util.writeFileMetaData(footer, out);
        out.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(out.size() - end)
                .array());
        out.write(magic);
        return out.toByteArray();
    }

    private void periods(String frequency, int stored) throws Exception {
        FlatBufferBuilder buffer = new FlatBufferBuilder();
        int[] notes = Map.of(
                        "ARROW:extension:name",
                        "pandas.period",
                        "ARROW:extension:metadata",
                        "{\"freq\": \"" + frequency + "\"}")
                .entrySet()
                .stream()
                .mapToInt(note -> KeyValue.createKeyValue(
                        buffer, buffer.createString(note.getKey()), buffer.createString(note.getValue())))
                .toArray();
        int field = Field.createField(
                buffer,
                buffer.createString("x"),
                true,
                Type.Int,
                Int.createInt(buffer, 64, true),
                0,
                0,
                Field.createCustomMetadataVector(buffer, notes));
        withArrowField("SELECT " + stored + "::BIGINT x", buffer, field);
    }

    private void withArrowField(String query, FlatBufferBuilder buffer, int field) throws Exception {
        int schema = Schema.createSchema(buffer, (short) 0, Schema.createFieldsVector(buffer, new int[] {field}), 0, 0);
        buffer.finishSizePrefixed(Message.createMessage(buffer, (short) 4, MessageHeader.Schema, schema, 0, 0));
        byte[] message = buffer.sizedByteArray();
        String note = Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(4 + message.length)
                        .putInt(-1)
                        .put(message)
                        .array());
        parquet(folder.resolve("loans.parquet"), query, ", KV_METADATA {'ARROW:schema': '" + note + "'}");
    }
}
