package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An export of three parts, each of ten rows, is held against what its exporter has recorded. */
class ManifestsTest {
    private static final List<String> PARTS = List.of("y=1/part-0.csv", "y=1/part-1.csv", "y=2/part-0.csv");

    @TempDir
    Path folder;

    enum Form {
        VERBOSE,
        VERBOSE_BESIDE_THE_FOLDER,
        VERBOSE_IN_EACH_PARTITION,
        PARQUET_SUMMARY,
        URLS,
        LINES,
        OTHER_JSON
    }

    @BeforeEach
    void export() throws IOException {
        for (int part = 0; part < PARTS.size(); part++) {
            part(PARTS.get(part), 10 * part, 10);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWholeExportIsRead(Form form) throws IOException {
        record(form);
        assertThat(Export.in(folder).rows()).hasSize(30);
        assertThat(ControlTotal.of(folder.resolve("loans"), Format.NONE))
                .extracting(ControlTotal::rows)
                .isEqualTo(List.of(Form.URLS, Form.LINES).contains(form) ? List.of() : List.of(30L));
    }

    @ParameterizedTest
    @EnumSource
    void anAbsentPartIsNamed(Form form) throws IOException {
        record(form);
        Files.delete(folder.resolve("loans/y=1/part-1.csv"));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("part-1.csv, which is absent");
    }

    @ParameterizedTest
    @EnumSource
    void soIsOneThatIsLeftOver(Form form) throws IOException {
        record(form);
        part("y=2/part-1.csv", 30, 10);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("does not list y=2/part-1.csv");
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"URLS", "LINES"})
    void aPartThatIsCutShortIsRefused(Form form) throws IOException {
        record(form);
        part("y=1/part-1.csv", 10, 7);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageFindingMatch("part-1.csv 56 bytes|it has 27 rows");
    }

    @Test
    void redshiftsCountMayIncludeEveryHeaderButNoOtherLine() throws IOException {
        write(folder.resolve("loans/manifest"), verbose(PARTS, 11));
        assertThat(Export.in(folder).rows()).hasSize(30);
        write(folder.resolve("loans/manifest"), verbose(PARTS, 9));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("it has 30 rows, but manifest says 27");
    }

    @Test
    void aPartitionWithoutItsManifestLeavesTheTotalUnknown() throws IOException {
        record(Form.VERBOSE_IN_EACH_PARTITION);
        Files.delete(folder.resolve("loans/y=2/manifest"));
        assertThat(ControlTotal.of(folder.resolve("loans"), Format.NONE)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "_metadata"})
    void aDamagedOneIsNamed(String name) throws IOException {
        write(folder.resolve("loans").resolve(name), verbose(PARTS, 10).substring(0, 90));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining(name + ": it is damaged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s 10", "%s,10,56", "  11 %s", "9e107d9d372bb6826bd81d3542a419d6 *./%s"})
    void aListMayHaveCountsOrChecksumsBesideItsNames(String line) throws IOException {
        write(
                folder.resolve("loans/MANIFEST"),
                PARTS.stream().map(line::formatted).collect(Collectors.joining("\n")));
        assertThat(Export.in(folder).rows()).hasSize(30);
        Files.delete(folder.resolve("loans/y=1/part-1.csv"));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("part-1.csv, which is absent");
    }

    @Test
    void oneThatNamesNoPartSaysNothing() throws IOException {
        write(folder.resolve("loans/manifest.json"), "{\"made\": \"2026-10-01\", \"from\": \"tape.csv\"}");
        assertThat(Export.in(folder).rows()).hasSize(30);
    }

    @Test
    void aPartThatDatabricksAddedMustBeThereUnlessItWasRemovedSince() throws IOException {
        write(folder.resolve("loans/y=2/_committed_1"), "{\"added\": [\"part-9.csv\"], \"removed\": []}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("part-9.csv, which is absent");
        write(folder.resolve("loans/y=2/_committed_2"), "{\"added\": [\"part-0.csv\"], \"removed\": [\"part-9.csv\"]}");
        assertThat(Export.in(folder).rows()).hasSize(30);
    }

    private void record(Form form) throws IOException {
        Path loans = folder.resolve("loans");
        switch (form) {
            case VERBOSE -> write(loans.resolve("manifest"), verbose(PARTS, 10));
            case VERBOSE_BESIDE_THE_FOLDER -> write(folder.resolve("loans.manifest"), verbose(PARTS, 10));
            case VERBOSE_IN_EACH_PARTITION -> {
                write(loans.resolve("y=1/manifest"), verbose(PARTS.subList(0, 2), 10));
                write(loans.resolve("y=2/manifest"), verbose(PARTS.subList(2, 3), 10));
            }
            case PARQUET_SUMMARY -> Files.write(loans.resolve("_metadata"), summary());
            case URLS ->
                write(
                        loans.resolve("loans_manifest"),
                        "{\"entries\": [%s]}".formatted(each(PARTS, "{\"url\": \"s3://b/loans/%s\"}"::formatted)));
            case LINES -> write(loans.resolve("MANIFEST"), String.join("\r\n", PARTS));
            case OTHER_JSON ->
                write(
                        loans.resolve("manifest.json"),
                        "{\"row_count\": 30, \"files\": [%s]}".formatted(each(PARTS, "{\"path\": \"%s\"}"::formatted)));
        }
    }

    private String verbose(List<String> parts, int records) {
        String entry = "{\"url\": \"s3://b/loans/%s\", \"meta\": {\"content_length\": %d, \"record_count\": %d}}";
        return "{\"entries\": [%s]}"
                .formatted(each(
                        parts,
                        part -> entry.formatted(
                                part, folder.resolve("loans/" + part).toFile().length(), records)));
    }

    private static String each(List<String> parts, Function<String, String> entry) {
        return parts.stream().map(entry).collect(Collectors.joining(", "));
    }

    private static byte[] summary() throws IOException {
        List<RowGroup> groups = PARTS.stream()
                .map(part -> new RowGroup(List.of(new ColumnChunk(0).setFile_path(part)), 0, 10))
                .toList();
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, List.of(new SchemaElement("schema")), 30, groups), footer);
        byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
        return ByteBuffer.allocate(footer.size() + 12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(magic)
                .put(footer.toByteArray())
                .putInt(footer.size())
                .put(magic)
                .array();
    }

    private void part(String name, int firstKey, int rows) throws IOException {
        write(folder.resolve("loans").resolve(name), lines("key,x", rows, row -> firstKey + row + ",7"));
    }
}
