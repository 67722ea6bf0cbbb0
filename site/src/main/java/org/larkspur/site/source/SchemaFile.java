package org.larkspur.site.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

/**
 * How a site reads its file of a dataset. {@code <dataset>.schema.json} is the same at every site, and {@code
 * <dataset>.rare.json} is the site's own.
 *
 * @param columns none if there is no schema, so that all the file's columns are numbers
 * @param skip the columns of the file that are left out, such as names and addresses
 * @param rare for each text column, the values that this site counts as {@link #OTHER}; they never leave it
 * @param usualOrder where there is no schema, the order to keep if the file has just these columns
 */
public record SchemaFile(
        List<Column> columns, List<String> skip, Map<String, Set<String>> rare, List<String> usualOrder) {
    public static final SchemaFile NONE = keepingOrder(List.of());

    /** The level that stands for all those too rare to be named. */
    static final String OTHER = "(other)";

    /** Among rare values, it stands for every one that is not a level. */
    static final String ANY = "*";

    private static final String SHARED = ".schema.json";
    private static final String RARE = ".rare.json";
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(SerializationFeature.INDENT_OUTPUT, SerializationFeature.WRITE_ENUMS_USING_TO_STRING)
            .enable(DeserializationFeature.READ_ENUMS_USING_TO_STRING)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_EMPTY, JsonInclude.Include.ALWAYS))
            .build();

    public SchemaFile {
        columns = columns == null ? List.of() : List.copyOf(columns);
        skip = skip == null ? List.of() : List.copyOf(skip);
        rare = rare == null ? Map.of() : rare;
        usualOrder = usualOrder == null ? List.of() : usualOrder;
        if (columns.stream()
                        .map(Column::name)
                        .filter(name -> !name.equals(RowSource.KEY))
                        .distinct()
                        .count()
                < columns.size()) {
            throw new IllegalArgumentException("it lists a column twice, or lists 'key'");
        }
    }

    public static SchemaFile keepingOrder(List<String> names) {
        return new SchemaFile(List.of(), List.of(), Map.of(), names);
    }

    /** What a folder says of a dataset, with the fallback's in place of either file that it lacks. */
    public static SchemaFile in(Path folder, String dataset, SchemaFile fallback) throws IOException {
        SchemaFile shared = read(folder.resolve(dataset + SHARED), fallback);
        return shared.withRare(parse(
                folder.resolve(dataset + RARE),
                new TypeReference<>() {},
                shared.rare.isEmpty() ? fallback.rare : shared.rare));
    }

    /** Writes the files that {@link #in} reads, and returns them. */
    public List<Path> saveIn(Path folder, String dataset) throws IOException {
        List<Path> written = new ArrayList<>();
        if (!columns.isEmpty()) {
            written.add(Files.write(
                    folder.resolve(dataset + SHARED), withRare(Map.of()).json()));
        }
        if (!rare.isEmpty()) {
            written.add(Files.write(folder.resolve(dataset + RARE), JSON.writeValueAsBytes(rare)));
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

    SchemaFile withRare(Map<String, Set<String>> values) {
        return new SchemaFile(columns, skip, values, usualOrder);
    }

    /** @throws ImportException unless the file has the schema's columns, in any order */
    Schema fit(List<String> header) throws ImportException {
        List<String> found =
                header.stream().filter(name -> !skip.contains(name)).toList();
        if (columns.isEmpty()) {
            return Schema.numeric(Set.copyOf(found).equals(Set.copyOf(usualOrder)) ? usualOrder : found);
        }
        Schema schema = new Schema(columns);
        requireAll(schema.names(), found, "column '%s' of the schema is missing");
        requireAll(found, schema.names(), "column '%s' is not in the schema; add it there, under 'columns' or 'skip'");
        return schema;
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
        try {
            return Files.exists(file)
                    ? Objects.requireNonNullElse(JSON.readValue(file.toFile(), type), fallback)
                    : fallback;
        } catch (JsonProcessingException e) {
            String problem = e.getCause() instanceof IllegalArgumentException invalid
                    ? invalid.getMessage()
                    : e.getOriginalMessage();
            throw new ImportException(problem + " (line " + e.getLocation().getLineNr() + ")").in(file);
        }
    }
}
