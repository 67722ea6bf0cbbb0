package org.larkspur.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;

/** A folder of files with the same columns, as Spark and warehouses write. A folder such as year=2024 adds a column. */
final class PartsReader extends FormatReader {
    private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

    /** What other writers call the folder of the rows that have no value. These could be levels too. */
    private static final Set<String> NULL_NAMES =
            Set.of("NULL", "null", "__NULL__", "_NULL_", "\\N", "nan", "NaN", "NaT", "<NA>");

    private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})+");

    /** @param partition the cells that its folders' names give to each of its rows */
    private record Part(Path name, FormatReader reader, Map<String, String> partition) {
        List<String> header() {
            return Stream.concat(reader.header().stream(), partition.keySet().stream())
                    .toList();
        }

        /** Null if the column is in the file. */
        String cellOf(Field field) {
            String cell = partition.get(field.name());
            return cell != null && NULL_NAMES.contains(cell) && !field.levels().contains(cell) ? "" : cell;
        }
    }

    private final List<Part> parts = new ArrayList<>();
    private Format format;

    PartsReader(Path folder, Format given, ColumnNames expected) throws IOException {
        this.format = given;
        ColumnNames names = expected;
        for (Path file : DataFiles.partsIn(folder)) {
            Path name = folder.relativize(file);
            try {
                if (DataFiles.isParquet(file) || !TextFile.isEmpty(file, given)) {
                    add(
                            name,
                            FormatReader.open(file, given.withLayout(format.separator(), given.escape()), names),
                            names);
                    names = new ColumnNames(header());
                }
            } catch (ImportException e) {
                throw e.in(name);
            }
        }
        if (parts.isEmpty()) {
            throw new ImportException("it is empty");
        }
    }

    private void add(Path name, FormatReader reader, ColumnNames names) throws ImportException {
        Map<String, String> partition = new LinkedHashMap<>();
        for (int depth = 0; depth < name.getNameCount() - 1; depth++) {
            String[] pair = name.getName(depth).toString().split("=", 2);
            if (pair.length == 2) {
                partition.put(
                        names.match(List.of(unescaped(pair[0]))).getFirst(),
                        pair[1].equals(NULL_PARTITION) ? "" : unescaped(pair[1]));
            }
        }
        reader.header().forEach(partition::remove);
        if (partition.containsKey(RowSource.KEY)) {
            throw new ImportException("its key is in the name of its folder. Partition it by another column");
        }
        // A program writes a folder's name with a point, whatever the files inside have.
        if (!Character.valueOf('.').equals(format.decimal())
                && partition.values().stream()
                        .flatMap(cell -> WrittenNumber.of(cell).stream())
                        .anyMatch(WrittenNumber::hasTwoReadings)) {
            throw new ImportException(
                    "the name of its folder has a number whose point or comma may mark either decimals or thousands. Put that column in the files, or "
                            + Format.advice("decimal", "\".\"") + " if they have decimal points too");
        }
        Part part = new Part(name, reader, partition);
        if (!parts.isEmpty() && !Set.copyOf(part.header()).equals(Set.copyOf(header()))) {
            throw new ImportException("it does not have the columns of " + parts.getFirst().name);
        }
        parts.add(part);
        // Only the parts that have a quote within quotes show how it is written.
        format = format.withLayout(
                reader.format().separator(),
                format.escape() == null ? reader.format().escape() : format.escape());
    }

    private static String unescaped(String name) {
        return ESCAPES.matcher(name)
                .replaceAll(run -> Matcher.quoteReplacement(
                        new String(HexFormat.of().withPrefix("%").parseHex(run.group()), StandardCharsets.UTF_8)));
    }

    @Override
    List<String> header() {
        return parts.getFirst().header();
    }

    @Override
    Format format() {
        return format;
    }

    @Override
    Set<String> partitions() {
        return parts.getFirst().partition.keySet();
    }

    @Override
    Set<String> durations() {
        return parts.stream().flatMap(part -> part.reader.durations().stream()).collect(Collectors.toSet());
    }

    @Override
    boolean isSeparatedByCommas() {
        return parts.stream().allMatch(part -> part.reader.isSeparatedByCommas());
    }

    @Override
    boolean hasNulls() {
        return parts.stream().allMatch(part -> part.reader.hasNulls());
    }

    @Override
    Column.Kind storedKind(String column) {
        List<Column.Kind> kinds = parts.stream()
                .map(part -> part.partition.containsKey(column) ? Column.Kind.TEXT : part.reader.storedKind(column))
                .distinct()
                .toList();
        return kinds.size() == 1 ? kinds.getFirst() : Column.Kind.TEXT;
    }

    @Override
    void read(List<Field> fields, RowSource.Sink sink) throws IOException {
        boolean keyed = hasKeys();
        long[] rows = {0};
        // A copy would repeat keys.
        boolean mayHaveCopies = !keyed && !Field.allObserve(fields);
        Set<String> durations = durations();
        PartContents contents = new PartContents();
        for (Part part : parts) {
            PartContents.Digest digest = contents.begin(part.name);
            int[] unitless = IntStream.range(0, fields.size())
                    .filter(at -> !fields.get(at).observes()
                            && durations.contains(fields.get(at).name())
                            && !part.reader.durations().contains(fields.get(at).name()))
                    .toArray();
            try {
                read(part, fields, (key, cells, from) -> {
                    for (int at : unitless) {
                        requireEmpty(fields.get(at), cells[from + at]);
                    }
                    if (mayHaveCopies) {
                        digest.add(cells, from, fields.size());
                    }
                    sink.accept(keyed ? key : RowSource.FIRST_ROW_NUMBER + rows[0]++, cells, from);
                });
            } catch (ImportException e) {
                throw e.in(part.name);
            }
        }
        contents.requireNoCopy(format.rows() != null);
    }

    private static void requireEmpty(Field field, double cell) throws ImportException {
        if (!Double.isNaN(cell)) {
            throw new ImportException(
                    "column '%s' has durations in only some of the parts, so its units may differ. Write all the parts alike"
                            .formatted(field.name()));
        }
    }

    private static void read(Part part, List<Field> fields, RowSource.Sink sink) throws IOException {
        String[] given = fields.stream().map(part::cellOf).toArray(String[]::new);
        List<Field> stored = IntStream.range(0, given.length)
                .filter(at -> given[at] == null)
                .mapToObj(fields::get)
                .toList();
        if (stored.size() == fields.size()) {
            part.reader.read(fields, sink);
            return;
        }
        double[] row = new double[fields.size()];
        long[] rows = {0};
        part.reader.read(stored, (key, cells, from) -> {
            rows[0]++;
            for (int at = 0, next = from; at < row.length; at++) {
                if (given[at] == null) {
                    row[at] = cells[next++];
                } else if (rows[0] == 1 || fields.get(at).observes()) {
                    row[at] = decode(fields.get(at), given[at], "row", rows[0]);
                }
            }
            sink.accept(key, row, 0);
        });
    }
}
