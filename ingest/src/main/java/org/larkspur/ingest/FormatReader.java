package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.larkspur.algebra.catalog.Column;

/** One format of file. It finds the fields, and leaves it to decoders to say what their text stands for. */
abstract sealed class FormatReader permits CsvReader, ParquetReader, PartsReader {
    /**
     * @param kind cells that the file stores as this kind need no decoding
     * @param listed the values that the schema names, as levels or as rare, and that are not the escaped spelling of a level
     * @param levels none if the cells are only observed, or are not text
     */
    record Field(String name, Column.Kind kind, Set<String> listed, Set<String> levels, Decoder decoder) {
        /** Shows each cell's text to the observer. */
        static Field observing(String name, Consumer<String> observer) {
            return new Field(name, Column.Kind.TEXT, Set.of(), Set.of(), text -> {
                observer.accept(text);
                return 0;
            });
        }

        Field ofPrintedNumbers(Floats.Width width) {
            return new Field(name, kind, listed, levels, decoder.ofPrintedNumbers(width));
        }

        boolean observes() {
            return kind == Column.Kind.TEXT && levels.isEmpty();
        }

        /** Observers are shown their cells in order, on the caller's thread. Other decoders may run on any, and at once. */
        static boolean allObserve(List<Field> fields) {
            return fields.stream().allMatch(Field::observes);
        }
    }

    interface Decoder {
        double decode(String text) throws BadCell;

        /** What a number or a date stands for that the file stores as one. */
        default double stored(double value, Floats.Width width) throws BadCell {
            return value;
        }

        /** For cells that the file stores as numbers of at most this width, and that the reader prints with a decimal point. */
        default Decoder ofPrintedNumbers(Floats.Width width) {
            return this;
        }
    }

    private static final class SeenEnough extends RuntimeException {
        SeenEnough() {
            super(null, null, false, false);
        }
    }

    /** @param source a file, or a folder of parts */
    static FormatReader open(Path source, Format given, ColumnNames names) throws IOException {
        if (Files.isDirectory(source)) {
            return new PartsReader(source, given, names);
        } else if (!Files.isRegularFile(source) || !Files.isReadable(source)) {
            throw new ImportException("it is not a file that the site can read");
        }
        FormatReader reader = DataFiles.isParquet(source)
                ? new ParquetReader(source, given, names)
                : new CsvReader(source, given, names);
        names.check(reader);
        return reader;
    }

    abstract List<String> header();

    /** The owner's settings, and what was found of the file's layout. */
    abstract Format format();

    /** Whether a missing cell has a mark that is no text, so that the text NA is a value like any other. */
    abstract boolean hasNulls();

    /** Text, unless the format has types. */
    abstract Column.Kind storedKind(String column);

    /** Sends rows that are made of these fields, in this order. */
    abstract void read(List<Field> fields, RowSource.Sink sink) throws IOException;

    /** Only then is 1.234 taken to have a decimal point. */
    boolean isSeparatedByCommas() {
        return false;
    }

    /** The decimal mark of a key or a borrower such as 1.000, or null if the file leaves it open. */
    Character decimalOfIdentifiers() {
        return format().decimal() == null && (isSeparatedByCommas() || hasNulls())
                ? Character.valueOf('.')
                : format().decimal();
    }

    /** Whether lines above the header were taken for a title. */
    boolean hasTitle() {
        return false;
    }

    /** The columns whose ticks are read as days. */
    Set<String> durations() {
        return Set.of();
    }

    /** The columns that only the names of folders hold. A schema may leave them out. */
    Set<String> partitions() {
        return Set.of();
    }

    /** Without the key, and without the row numbers that R and pandas write in a first column with no name. */
    List<String> columns() {
        return header().stream()
                .filter(name -> !name.equals(RowSource.KEY) && !name.isBlank())
                .toList();
    }

    boolean hasKeys() {
        return header().contains(RowSource.KEY);
    }

    /** Shows the fields their cells, for as long as more are wanted after so many rows. */
    void scan(List<Field> fields, LongPredicate wantsMore) throws IOException {
        long[] rows = {0};
        try {
            if (!fields.isEmpty()) {
                read(fields, (_, _, _) -> {
                    if (!wantsMore.test(++rows[0])) {
                        throw new SeenEnough();
                    }
                });
            }
        } catch (SeenEnough _) {
            // The rest of the file is not needed.
        }
    }

    /** @param unit what the place counts: lines or rows */
    static double decode(Field field, String text, String unit, long place) throws ImportException {
        try {
            return field.decoder.decode(text.strip());
        } catch (BadCell e) {
            throw e.at(field.name, unit + " " + place);
        }
    }
}
