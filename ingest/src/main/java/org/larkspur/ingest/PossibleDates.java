package org.larkspur.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.larkspur.algebra.catalog.Column;

/**
 * Finds the columns of numbers that would read as dates just as well. Only the owner knows whether 45322 is an income or a
 * spreadsheet's 31 January 2024, so their kind must be stated.
 */
public final class PossibleDates {
    /** What a draft has for the kind of such a column. */
    static final String OPEN_KIND = "?";

    public static final String ADVICE =
            "Its cells may be dates, written like 45322 or 20240131. Give it the kind \"number\" or \"date\" in the schema";

    /** Serial numbers from 1927 to 2080, perhaps with a time, and days such as 20240131. */
    private static final Pattern DATE = Pattern.compile(
            "([1-5]\\d|6[0-5])\\d{3}([.,]\\d+)?|(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])([.,]0+)?");

    /** How such a column says "none" or "never". It may have one placeholder of its own too, such as -1. */
    private static final Pattern NO_DATE = Pattern.compile("(0+|2958465|99991231)([.,]0+)?");

    /** Nearly every column is ruled out by then, and the others are read without it. */
    private static final int FIRST_ROWS = 256;

    private PossibleDates() {}

    /** Gives them no kind in the draft that was saved beside the source, and returns their names. */
    public static List<String> leaveOpen(Path source, SchemaFile draft) throws IOException {
        List<String> open = among(
                FormatReader.open(source, draft.format(), draft.expectedNames()),
                draft.columns().stream()
                        .filter(column -> column.kind() == Column.Kind.NUMBER)
                        .map(Column::name)
                        .toList());
        if (!open.isEmpty()) {
            Path file = source.resolveSibling(SourceFiles.nameOf(source) + SchemaFile.SHARED);
            JsonNode saved = SchemaFile.JSON.readTree(file.toFile());
            for (JsonNode column : saved.path("columns")) {
                if (open.contains(column.path("name").asText())) {
                    ((ObjectNode) column).put("kind", OPEN_KIND);
                }
            }
            Files.write(file, SchemaFile.JSON.writeValueAsBytes(saved));
        }
        return open;
    }

    /** @throws ImportException if one of these columns is such a one */
    static void requireNone(FormatReader reader, List<String> columns) throws IOException {
        List<String> open = among(reader, columns);
        if (!open.isEmpty()) {
            throw new ImportException(
                    "column '%s' needs a stated kind. %s: see 'larkspur schema'".formatted(open.getFirst(), ADVICE));
        }
    }

    private static List<String> among(FormatReader reader, List<String> columns) throws IOException {
        MissingMarks marks = new MissingMarks(reader.format());
        Set<String> dated = new HashSet<>();
        Set<String> left = new HashSet<>(columns);
        Map<String, String> placeholders = new HashMap<>();
        for (long most : List.of((long) FIRST_ROWS, Long.MAX_VALUE)) {
            reader.scan(
                    columns.stream()
                            .filter(left::contains)
                            .map(name -> FormatReader.Field.observing(name, cell -> {
                                if (Decoders.isMissing(cell, Column.Kind.NUMBER) || marks.include(cell)) {
                                    return;
                                } else if (DATE.matcher(cell).matches()) {
                                    dated.add(name);
                                } else if (!NO_DATE.matcher(cell).matches()
                                        && !placeholders
                                                .computeIfAbsent(name, _ -> cell)
                                                .equals(cell)) {
                                    left.remove(name);
                                }
                            }))
                            .toList(),
                    rows -> rows < most && !left.isEmpty());
        }
        return columns.stream().filter(left::contains).filter(dated::contains).toList();
    }
}
