package org.larkspur.ingest;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * What an exporter has recorded of the parts that it wrote.
 *
 * @param rows in all of them
 * @param known false for a form that is not Redshift's or Parquet's, whose names of files need not be those of parts
 */
record ExportManifest(List<Entry> entries, Optional<Long> rows, boolean known) {
    static final String PARQUET_SUMMARY = "_metadata";

    private static final List<String> TOTALS = List.of("/meta/record_count", "/record_count", "/row_count", "/rows");

    /** Counts and checksums, before or after the name in a line of a list. */
    private static final Pattern FIGURES =
            Pattern.compile("^(?:\\p{XDigit}++[\\s,;*]++)++|(?:[\\s,;]++\\p{XDigit}++)++$");

    /** @param path relative, or a whole URL */
    record Entry(String path, Optional<Long> bytes, Optional<Long> rows) {
        Entry(String path) {
            this(path, Optional.empty(), Optional.empty());
        }
    }

    static ExportManifest read(Path file) throws IOException {
        if (DataFiles.name(file).equals(PARQUET_SUMMARY)) {
            return ofParquet(file);
        }
        try (BufferedReader reader = TextFile.open(file, Format.NONE)) {
            String text = reader.readAllAsString().strip();
            return text.startsWith("{") || text.startsWith("[")
                    ? ofJson(new ObjectMapper().readTree(text))
                    : ofNames(
                            text.lines()
                                    .map(line -> FIGURES.matcher(line.strip()).replaceAll("")),
                            Optional.empty());
        } catch (JsonProcessingException | CharacterCodingException _) {
            throw damaged();
        }
    }

    private static ExportManifest ofJson(JsonNode json) {
        Optional<Long> total =
                TOTALS.stream().flatMap(at -> number(json.at(at)).stream()).findFirst();
        if (!json.at("/entries/0/url").isTextual()) {
            return ofNames(textsIn(json), total);
        }
        List<Entry> entries = json.path("entries")
                .valueStream()
                .map(entry -> new Entry(
                        entry.path("url").asText(),
                        number(entry.at("/meta/content_length")),
                        number(entry.at("/meta/record_count"))))
                .toList();
        Optional<Long> sum = Optional.of(entries)
                .filter(all -> all.stream().allMatch(entry -> entry.rows.isPresent()))
                .map(all -> all.stream()
                        .mapToLong(entry -> entry.rows.orElseThrow())
                        .sum());
        return new ExportManifest(entries, total.or(() -> sum), true);
    }

    private static ExportManifest ofNames(Stream<String> texts, Optional<Long> rows) {
        return new ExportManifest(
                texts.filter(DataFiles::isNamedAsPart)
                        .distinct()
                        .map(Entry::new)
                        .toList(),
                rows,
                false);
    }

    private static Stream<String> textsIn(JsonNode json) {
        return json.isTextual()
                ? Stream.of(json.asText())
                : Stream.concat(
                        json.propertyStream().map(property -> property.getKey()),
                        json.valueStream().flatMap(ExportManifest::textsIn));
    }

    private static Optional<Long> number(JsonNode json) {
        return Optional.of(json).filter(JsonNode::isIntegralNumber).map(JsonNode::asLong);
    }

    /** The file is a footer with the row groups of all the parts, which may be too many to hold at once. */
    private static ExportManifest ofParquet(Path file) throws ImportException {
        Set<String> paths = new LinkedHashSet<>();
        long[] rows = {0};
        try (FileChannel bytes = FileChannel.open(file)) {
            ByteBuffer end = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.read(end, bytes.size() - end.capacity());
            bytes.position(bytes.size() - end.capacity() - end.getInt(0));
            Util.readFileMetaData(
                    new BufferedInputStream(Channels.newInputStream(bytes)),
                    new Util.DefaultFileMetaDataConsumer(new FileMetaData() {
                        @Override
                        public void addToRow_groups(RowGroup group) {
                            rows[0] += group.getNum_rows();
                            String path = group.getColumns().getFirst().getFile_path();
                            if (path != null && !path.isEmpty()) {
                                paths.add(path);
                            }
                        }
                    }));
        } catch (IOException | RuntimeException _) {
            throw damaged();
        }
        // Without row groups it gives only the schema.
        return new ExportManifest(
                paths.stream().map(Entry::new).toList(), Optional.of(rows[0]).filter(count -> count > 0), true);
    }

    private static ImportException damaged() {
        return new ImportException("it is damaged, so the parts cannot be checked against it. Copy it again");
    }
}
