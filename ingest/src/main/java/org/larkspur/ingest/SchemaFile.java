package org.larkspur.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

/**
 * How a site reads its file of a dataset. {@code <dataset>.schema.json} is the same at every site, and {@code
 * <dataset>.rare.json} and {@code <dataset>.format.json} are the site's own.
 *
 * @param columns none if there is no schema, so that all the file's columns are numbers
 * @param skip the columns of the file that are left out, such as names and addresses
 * @param notAmounts columns of numbers that are no amounts of money, and so may be pooled where sites' currencies differ
 * @param fills for columns of numbers, the only value with which a few gaps may be filled where scripts need approval
 * @param rare for each text column, the values that this site counts as {@link #OTHER}; they never leave it
 * @param usualOrder where there is no schema, the order to keep if the file has just these columns
 * @param format how this site writes the file
 * @param borrower the column that names each row's borrower, which is stored as {@link BorrowerColumns}; empty if there is none
 */
public record SchemaFile(
        List<Column> columns,
        List<String> skip,
        @JsonProperty("not_amounts") List<String> notAmounts,
        Map<String, Double> fills,
        Map<String, Set<String>> rare,
        List<String> usualOrder,

        @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = NoFormat.class)
        Format format,

        String borrower) {
    public static final SchemaFile NONE = new SchemaFile(List.of(), List.of(), Map.of(), List.of());

    /** The level that stands for all those too rare to be named. */
    static final String OTHER = "(other)";

    /** Among rare values, it stands for every one that is not a level. */
    static final String ANY = "*";

    static final String SHARED = ".schema.json";
    public static final String RARE = ".rare.json";

    private static final int LEVELS_SHOWN = 12;
    static final ObjectMapper JSON = JsonMapper.builder()
            .enable(SerializationFeature.INDENT_OUTPUT, SerializationFeature.WRITE_ENUMS_USING_TO_STRING)
            .enable(DeserializationFeature.READ_ENUMS_USING_TO_STRING, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_EMPTY, JsonInclude.Include.ALWAYS))
            .build();

    /** Jackson leaves out a value that this equals. */
    static final class NoFormat {
        @Override
        public boolean equals(Object value) {
            return Format.NONE.equals(value);
        }

        @Override
        public int hashCode() {
            return Format.NONE.hashCode();
        }
    }

    public SchemaFile(List<Column> columns, List<String> skip, Map<String, Set<String>> rare, List<String> usualOrder) {
        this(columns, skip, List.of(), Map.of(), rare, usualOrder, Format.NONE, "");
    }

    public SchemaFile {
        format = format == null ? Format.NONE : format;
        columns = columns == null ? List.of() : List.copyOf(columns);
        skip = skip == null ? List.of() : List.copyOf(skip);
        notAmounts = notAmounts == null ? List.of() : List.copyOf(notAmounts);
        fills = fills == null ? Map.of() : new TreeMap<>(fills);
        if (fills.values().stream().anyMatch(fill -> fill == null || !Double.isFinite(fill))) {
            throw new IllegalArgumentException("each of the 'fills' must be a finite number");
        }
        rare = rare == null ? Map.of() : rare;
        usualOrder = usualOrder == null ? List.of() : usualOrder;
        borrower = borrower == null || borrower.equals(RowSource.KEY) ? "" : borrower;
        if (skip.contains(borrower) || columns.stream().map(Column::name).anyMatch(borrower::equals)) {
            throw new IllegalArgumentException("the column under 'borrower' must not be under 'columns' or 'skip' too");
        }
        if (columns.stream()
                        .map(Column::name)
                        .filter(name -> !name.equals(RowSource.KEY))
                        .distinct()
                        .count()
                < columns.size()) {
            throw new IllegalArgumentException("it lists a column twice, or lists 'key'");
        }
    }

    /** For the version after one whose columns were these. */
    public SchemaFile keepingOrder(List<String> names) {
        return columns.isEmpty()
                ? new SchemaFile(columns, skip, notAmounts, fills, rare, names, format, borrower)
                : this;
    }

    /** What a folder says of a dataset, with the fallback's in place of any file that it lacks. */
    public static SchemaFile in(Path folder, String dataset, SchemaFile fallback) throws IOException {
        SchemaFile shared = read(folder.resolve(dataset + SHARED), fallback).after(fallback);
        Format earlier = (shared.format.equals(Format.NONE) ? fallback : shared).format.withoutRows();
        return shared.withRare(parse(
                        folder.resolve(dataset + RARE),
                        new TypeReference<>() {},
                        shared.rare.isEmpty() ? fallback.rareUnder(shared) : shared.rare))
                .withFormat(parse(folder.resolve(dataset + Format.SUFFIX), new TypeReference<Format>() {}, earlier)
                        .after(earlier));
    }

    /** One that lists no columns, and leaves out the same ones, keeps their order. Another {@code skip} must be held against the file. */
    private SchemaFile after(SchemaFile earlier) {
        return usualOrder.isEmpty() && skip.equals(earlier.skip) && borrower.equals(earlier.borrower)
                ? keepingOrder(earlier.usualOrder)
                : this;
    }

    /** Without those of the columns that a later schema has given up. */
    private Map<String, Set<String>> rareUnder(SchemaFile later) {
        Map<String, Set<String>> kept = new LinkedHashMap<>(rare);
        ColumnNames before = expectedNames();
        ColumnNames after = later.expectedNames();
        kept.keySet().removeIf(name -> before.isKnown(name) && !after.isKnown(name));
        return kept;
    }

    public static boolean isIn(Path folder, String dataset) {
        return Files.exists(folder.resolve(dataset + SHARED));
    }

    /** Writes the files that {@link #in} reads, and returns them. */
    public List<Path> saveIn(Path folder, String dataset) throws IOException {
        List<Path> written = new ArrayList<>();
        if (!columns.isEmpty() || !skip.isEmpty() || !notAmounts.isEmpty() || !fills.isEmpty() || !borrower.isEmpty()) {
            written.add(Files.write(
                    folder.resolve(dataset + SHARED),
                    withRare(Map.of()).withFormat(Format.NONE).json()));
        }
        if (!rare.isEmpty()) {
            written.add(Files.write(folder.resolve(dataset + RARE), JSON.writeValueAsBytes(rare)));
        }
        if (!format.equals(Format.NONE)) {
            written.add(Files.write(folder.resolve(dataset + Format.SUFFIX), JSON.writeValueAsBytes(format)));
        }
        return written;
    }

    /** The inverse of {@link #json}, or the fallback if there is no such file. */
    public static SchemaFile read(Path file, SchemaFile fallback) throws IOException {
        return parse(file, new TypeReference<>() {}, fallback);
    }

    public byte[] json() throws IOException {
        return JSON.writeValueAsBytes(this);
    }

    /** For an owner to check: a line for each column that is not a number. */
    public String summary() {
        List<String> lines = new ArrayList<>();
        columns.stream()
                .filter(column -> column.kind() != Column.Kind.NUMBER)
                .forEach(column -> lines.add(column.name() + ": " + column.kind() + levelsOf(column)));
        lines.add("columns of numbers: " + (columns.size() - lines.size()));
        if (!borrower.isEmpty()) {
            lines.add("borrowers, which no script can read: " + borrower);
        }
        if (!skip.isEmpty()) {
            lines.add("skipped: " + String.join(", ", skip));
        }
        return String.join("\n", lines).indent(2).stripTrailing();
    }

    private static String levelsOf(Column column) {
        List<String> levels = column.levels();
        if (levels.isEmpty()) {
            return "";
        } else if (levels.equals(List.of(OTHER))) {
            return ", but no value is common enough to be named, so every cell is 1, for " + OTHER;
        }
        int shown = Math.min(levels.size(), LEVELS_SHOWN);
        return ", coded from 1: " + String.join(" | ", levels.subList(0, shown)).replaceAll("\\p{Cntrl}", " ")
                + (shown < levels.size() ? " and " + (levels.size() - shown) + " more" : "");
    }

    SchemaFile withRare(Map<String, Set<String>> values) {
        return new SchemaFile(columns, skip, notAmounts, fills, values, usualOrder, format, borrower);
    }

    /** Forgets these rare values, but for {@link #ANY} and those like NA, which say how to read a file and are no borrower's own. */
    public SchemaFile withoutRare(Map<String, Set<String>> gone) {
        Map<String, Set<String>> kept = new TreeMap<>();
        rare.forEach((column, values) -> kept.put(
                column,
                values.stream()
                        .filter(value -> !gone.getOrDefault(column, Set.of()).contains(value)
                                || value.equals(ANY)
                                || Decoders.isMissing(value, Column.Kind.TEXT))
                        .collect(Collectors.toCollection(TreeSet::new))));
        kept.values().removeIf(Set::isEmpty);
        return withRare(kept);
    }

    public SchemaFile withFormat(Format own) {
        return new SchemaFile(columns, skip, notAmounts, fills, rare, usualOrder, own, borrower);
    }

    /** For a draft: with what an owner has written that no rows can tell. */
    public SchemaFile withChoicesOf(SchemaFile own) {
        return new SchemaFile(columns, skip, own.notAmounts, own.fills, rare, usualOrder, format, borrower);
    }

    public SchemaFile withBorrower(String column) {
        return new SchemaFile(columns, skip, notAmounts, fills, rare, usualOrder, format, column);
    }

    /** As these columns spell them. */
    Set<String> notAmountsAmong(List<String> names) throws ImportException {
        return ColumnNames.byColumn(
                        notAmounts.stream().distinct().collect(Collectors.toMap(name -> name, _ -> true)),
                        names,
                        "\"not_amounts\" in <dataset>" + SHARED)
                .keySet();
    }

    void requireFillsAmong(Schema schema) throws ImportException {
        requireAll(
                List.copyOf(fills.keySet()),
                schema.columns().stream()
                        .filter(column -> column.kind() == Column.Kind.NUMBER)
                        .map(Column::name)
                        .toList(),
                "'%s' under 'fills' is no column of numbers in the schema");
    }

    public SchemaFile withDecimalComma() {
        return withFormat(format.withCells(',', format.dates(), format.units()));
    }

    /** A name under {@code skip} must be exact, unless the other columns are listed too. */
    ColumnNames expectedNames() {
        return new ColumnNames(Stream.of(
                        columns.stream().map(Column::name).toList(),
                        usualOrder,
                        borrower.isEmpty() ? List.<String>of() : List.of(borrower),
                        columns.isEmpty() && usualOrder.isEmpty() ? List.<String>of() : skip)
                .flatMap(List::stream)
                .toList());
    }

    /**
     * @param optional those of the file's columns that the schema need not mention
     * @throws ImportException unless the file has the schema's columns, in any order
     */
    Schema fit(List<String> header, Set<String> optional) throws ImportException {
        List<String> listed = columns.isEmpty()
                ? usualOrder
                : columns.stream().map(Column::name).toList();
        if (!borrower.isEmpty()) {
            requireAll(List.of(borrower), header, "column '%s', which the schema names under 'borrower', is missing");
        }
        List<String> found = header.stream()
                .filter(name -> !skip.contains(name) && !name.equals(borrower))
                .filter(name -> !optional.contains(name) || listed.isEmpty() || listed.contains(name))
                .toList();
        if (columns.isEmpty()) {
            if (Set.copyOf(found).equals(Set.copyOf(usualOrder)) && !found.isEmpty()) {
                return Schema.numeric(usualOrder);
            }
            requireSkipped(skip, header);
            if (found.isEmpty()) {
                throw new ImportException("all its columns are under 'skip'");
            }
            return Schema.numeric(found);
        }
        for (Column column : columns) {
            requireDistinctLevels(column);
        }
        Schema schema = new Schema(columns);
        requireAll(schema.names(), found, "column '%s' of the schema is missing");
        requireAll(found, schema.names(), "column '%s' is not in the schema; add it there, under 'columns' or 'skip'");
        return schema;
    }

    /** Where no list of columns would catch it, a misspelt name would let its column through. */
    static void requireSkipped(List<String> skip, List<String> header) throws ImportException {
        requireAll(
                skip.stream().filter(name -> !name.equals(RowSource.KEY)).toList(),
                header,
                "column '%s' under 'skip' is not in the file; correct the name, or list the others under 'columns'");
    }

    /** A cell loses the spaces around it, so it could be either. */
    private static void requireDistinctLevels(Column column) throws ImportException {
        Map<String, Integer> codes = new HashMap<>();
        for (int code = 1; code <= column.levels().size(); code++) {
            Integer twin = codes.putIfAbsent(column.levels().get(code - 1).strip(), code);
            if (twin != null) {
                throw new ImportException("column '%s' of the schema has levels %d and %d that differ only by spaces"
                        .formatted(column.name(), twin, code));
            }
        }
    }

    private static void requireAll(List<String> names, List<String> among, String problem) throws ImportException {
        Optional<String> absent = names.stream()
                .filter(Predicate.not(Set.copyOf(among)::contains))
                .findFirst();
        if (absent.isPresent()) {
            throw new ImportException(problem.formatted(absent.get()));
        }
    }

    private static <T> T parse(Path file, TypeReference<T> type, T fallback) throws IOException {
        if (Files.isSymbolicLink(file) && !Files.exists(file)) {
            throw new ImportException("it is a link that leads nowhere").in(file);
        }
        try {
            return Files.exists(file)
                    ? Objects.requireNonNullElse(JSON.readValue(file.toFile(), type), fallback)
                    : fallback;
        } catch (JsonProcessingException e) {
            String problem = e.getCause() instanceof IllegalArgumentException invalid
                    ? invalid.getMessage()
                    : e instanceof InvalidFormatException odd && PossibleDates.OPEN_KIND.equals(odd.getValue())
                            ? "a column's kind is still \"?\". " + PossibleDates.ADVICE
                            : e.getOriginalMessage();
            throw new ImportException(problem + " (line " + e.getLocation().getLineNr() + ")").in(file);
        }
    }
}
