package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/** One format of file. It finds the fields, and leaves it to decoders to say what their text stands for. */
abstract sealed class FormatReader permits CsvReader, ParquetReader {
    private static final int MAX_COLUMNS = 16_384;

    /** As a spreadsheet shows them: $68,138.10, 12.5% or 01/27/2020. A range such as 30-59 is a likely name. */
    private static final Pattern FORMATTED_VALUE =
            Pattern.compile("[-+]?\\p{Sc}? ?\\d[\\d,.]* ?[%\\p{Sc}]?|\\d{1,2}[-/.]\\d{1,2}[-/.]\\d{2,4}( .*)?");

    /**
     * @param kind cells that the file stores as this kind need no decoding
     * @param listed the values that the schema names, as levels or as rare, and that are not the escaped spelling of a level
     */
    record Field(String name, Column.Kind kind, Set<String> listed, Decoder decoder) {}

    interface Decoder {
        /** @throws ImportException with what the text is not, such as "a number", and never with the text */
        double decode(String text) throws ImportException;
    }

    static FormatReader open(Path file, ImportRules rules) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new ImportException("it is not a file that the site can read");
        }
        FormatReader reader =
                file.toString().endsWith(SourceFiles.CSV) ? new CsvReader(file) : new ParquetReader(file, rules);
        if (!reader.hasKeys() && isRow(reader.columns())) {
            throw new ImportException(
                    "it has a number or a date in place of a column's name, so its header may be a borrower's row. Give every column a name");
        }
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

    /**
     * Names are public, so a borrower's values must not be taken for them, as happens when a CSV file without a header is
     * read, or is converted to Parquet. Columns may be numbered, as pandas does, but a lone 0 or 1 is no numbering.
     */
    private static boolean isRow(List<String> names) {
        int first = names.contains("0") ? 0 : 1;
        long numbered = IntStream.range(0, names.size())
                .filter(at -> names.get(at).equals(Integer.toString(first + at)))
                .count();
        long values = names.stream().filter(FormatReader::isValue).count();
        return values > numbered || (numbered == 1 && names.size() > 1);
    }

    private static boolean isValue(String name) {
        String text = name.strip();
        return FORMATTED_VALUE.matcher(text).matches()
                || (text.matches(".*\\d.*") && Decoders.kindOf(text) != Column.Kind.TEXT);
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
            String advice = switch (field.kind) {
                case NUMBER ->
                    ". Text and dates need a schema: see 'larkspur schema'. If the column is text, give it that kind and its levels there";
                case DATE, BOOLEAN -> ". If the column is text, give it that kind and its levels in the schema";
                case TEXT -> "";
            };
            throw new ImportException(
                    "column '%s' is not %s in %s %d%s".formatted(field.name, e.getMessage(), unit, place, advice));
        }
    }
}
