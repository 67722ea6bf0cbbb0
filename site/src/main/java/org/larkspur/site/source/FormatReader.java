package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;

/** One format of file. It finds the fields, and leaves it to decoders to say what their text stands for. */
abstract sealed class FormatReader permits CsvReader, ParquetReader {
    private static final int MAX_COLUMNS = 16_384;

    /** @param kind cells that the file stores as this kind need no decoding */
    record Field(String name, Column.Kind kind, Decoder decoder) {}

    interface Decoder {
        /** @throws ImportException with what the text is not, such as "a number", and never with the text */
        double decode(String text) throws ImportException;
    }

    static FormatReader open(Path file) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new ImportException("it is not a file that the site can read");
        }
        FormatReader reader = file.toString().endsWith(SourceFiles.CSV) ? new CsvReader(file) : new ParquetReader(file);
        Set<String> seen = new HashSet<>();
        for (String name : reader.header()) {
            if (name.isBlank() && !seen.isEmpty()) {
                throw new ImportException("column " + (seen.size() + 1) + " has no name");
            } else if (!seen.add(name)) {
                throw new ImportException("column '" + name + "' appears twice");
            }
        }
        if (reader.columns().isEmpty()) {
            throw new ImportException("there is no column but 'key'");
        } else if (reader.columns().size() > MAX_COLUMNS) {
            throw new ImportException("there are more than " + MAX_COLUMNS + " columns");
        }
        return reader;
    }

    abstract List<String> header();

    /** Text, unless the format has types. */
    abstract Column.Kind storedKind(String column);

    /** Sends rows that are made of these fields, in this order. */
    abstract void read(List<Field> fields, RowSource.Sink sink) throws IOException;

    /** Without the key, and without the row numbers that R and pandas write in a first column with no name. */
    List<String> columns() {
        return header().stream()
                .filter(name -> !name.equals(RowSource.KEY) && !name.isBlank())
                .toList();
    }

    boolean hasKeys() {
        return header().contains(RowSource.KEY);
    }

    /** @param unit what the place counts: lines or rows */
    static double decode(Field field, String text, String unit, long place) throws ImportException {
        try {
            return field.decoder.decode(text.strip());
        } catch (ImportException e) {
            String advice =
                    field.kind == Column.Kind.NUMBER ? ". Text and dates need a schema: see 'larkspur schema'" : "";
            throw new ImportException(
                    "column '%s' is not %s in %s %d%s".formatted(field.name, e.getMessage(), unit, place, advice));
        }
    }
}
