package org.larkspur.site.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;

/**
 * A schema of format 2 or 3.
 *
 * @param rare for each text column, the values that count as "(other)"
 */
record OldSchema(JsonNode json, JsonNode rare) {
    private static final JsonMapper JSON = new JsonMapper();

    /** The archive's, which has the rare values in it. Without the file, every column is a number. */
    static OldSchema read(Path file) throws ImportException {
        JsonNode json = parse(file);
        return new OldSchema(json, json.path("rare"));
    }

    /** An owner's pair of files. */
    static OldSchema beside(Path source, DatasetName dataset) throws ImportException {
        OldSchema shared = read(source.resolveSibling(dataset + ".schema.json"));
        JsonNode rare = parse(source.resolveSibling(dataset + ".rare.json"));
        return rare.isMissingNode() ? shared : new OldSchema(shared.json, rare);
    }

    private static JsonNode parse(Path file) throws ImportException {
        try {
            return Files.exists(file) ? JSON.readTree(file.toFile()) : JSON.missingNode();
        } catch (IOException _) {
            throw new ImportException("it is damaged").in(file);
        }
    }

    /** The columns that a file with this header gave, in their order. */
    Schema fit(List<String> header) throws ImportException {
        List<String> skip = texts(json.path("skip"));
        List<String> found = header.stream()
                .filter(name -> !name.equals(RowSource.KEY) && !name.isBlank() && !skip.contains(name))
                .toList();
        List<String> usual = texts(json.path("usualOrder"));
        try {
            Schema schema = json.path("columns").isEmpty()
                    ? Schema.numeric(Set.copyOf(found).equals(Set.copyOf(usual)) ? usual : found)
                    : new Schema(json.path("columns")
                            .valueStream()
                            .map(OldSchema::column)
                            .toList());
            if (schema.size() > 0 && found.containsAll(schema.names())) {
                return schema;
            }
        } catch (IllegalArgumentException _) {
            throw new ImportException("its schema is damaged");
        }
        throw new ImportException("it does not have its schema's columns");
    }

    List<String> rareOf(Column column) {
        return texts(rare.path(column.name()));
    }

    private static Column column(JsonNode column) {
        return new Column(
                column.path("name").asText(),
                Column.Kind.valueOf(column.path("kind").asText().toUpperCase(Locale.ROOT)),
                texts(column.path("levels")));
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }
}
