package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;

/**
 * Drafts a schema from files. It names a level only if enough rows of one file have it, so that the site could release
 * their count. Of all other values it tells only that there are some (journal/0250).
 */
public final class SchemaDraft {
    private static final int MAX_LEVELS_OF_A_FILE = 1000;
    private static final int MAX_LEVEL_LENGTH = 200;

    /** Values that first occur after so many others are not counted, and so are taken to be rare. */
    private static final int MAX_VALUES_COUNTED = 100_000;

    /** More rare values than this make a column free text, in which a new value is no mistake. */
    private static final int MAX_RARE_VALUES = 100;

    private final int threshold;
    private final Map<Path, FormatReader> readers = new LinkedHashMap<>();
    private final Map<String, Map<Path, KindTally>> tallies = new LinkedHashMap<>();

    private SchemaDraft(int threshold) {
        this.threshold = threshold;
    }

    /** One schema for the files of a dataset, with each file's own rare values. */
    public static Map<Path, SchemaFile> of(List<Path> files, int threshold) throws IOException {
        return of(files, List.of(), _ -> Format.NONE, threshold);
    }

    /**
     * @param skip the columns to leave out, each of which some file must have
     * @param given what each file's owner has said of its format. The draft adds what the file shows
     */
    public static Map<Path, SchemaFile> of(
            List<Path> files, List<String> skip, Function<Path, Format> given, int threshold) throws IOException {
        return of(files, skip, "", given, threshold);
    }

    /** @param borrower the column of borrowers, or empty to take one that is named {@code borrower} if there is any */
    public static Map<Path, SchemaFile> of(
            List<Path> files, List<String> skip, String borrower, Function<Path, Format> given, int threshold)
            throws IOException {
        return new SchemaDraft(threshold).draft(files, skip, borrower, given);
    }

    private Map<Path, SchemaFile> draft(
            List<Path> files, List<String> skip, String stated, Function<Path, Format> given) throws IOException {
        open(files, given, Set.of());
        if (readers.values().stream().map(FormatReader::hasKeys).distinct().count() > 1) {
            // One site's KEY is the key if another's is spelt so, whichever comes first.
            open(files, given, Set.of(RowSource.KEY));
        }
        String borrower = readers.values().stream()
                .flatMap(reader -> reader.columns().stream())
                .filter(name -> name.equalsIgnoreCase(stated.isEmpty() ? BorrowerColumns.USUAL_NAME : stated)
                        && !skip.contains(name))
                .findFirst()
                .orElse(stated);
        List<String> unread = Stream.concat(skip.stream(), Stream.of(borrower).filter(name -> !name.isEmpty()))
                .toList();
        for (Path file : files) {
            try {
                tallyText(file, unread);
            } catch (ImportException e) {
                throw e.in(file);
            }
        }
        tallies.entrySet()
                .removeIf(column ->
                        isSomeSitesPartition(column.getKey(), column.getValue().keySet()));
        try {
            SchemaFile.requireSkipped(
                    skip,
                    readers.values().stream()
                            .flatMap(reader -> reader.header().stream())
                            .toList());
        } catch (ImportException e) {
            throw e.in(files.getFirst());
        }
        for (Path file : files) {
            tallyTyped(file);
        }
        Map<String, Column.Kind> kinds = new LinkedHashMap<>();
        tallies.forEach((name, parts) -> kinds.put(name, kindOf(parts.values())));
        Map<String, Set<String>> levels = new HashMap<>();
        Map<Path, Map<String, Set<String>>> rare = new HashMap<>();
        for (Path file : files) {
            List<String> texts = readers.get(file).columns().stream()
                    .filter(name -> kinds.get(name) == Column.Kind.TEXT)
                    .toList();
            rare.put(file, findLevels(readers.get(file), texts, levels));
        }
        for (Map<String, Set<String>> own : rare.values()) {
            own.forEach((name, values) -> values.removeAll(levels.get(name)));
            own.values().removeIf(Set::isEmpty);
        }
        List<Column> columns = new ArrayList<>();
        kinds.forEach((name, kind) -> {
            Set<String> named = new LinkedHashSet<>(levels.getOrDefault(name, Set.of()));
            if (rare.values().stream().anyMatch(own -> own.containsKey(name))) {
                named.add(SchemaFile.OTHER);
            }
            columns.add(new Column(name, kind, List.copyOf(named)));
        });
        Map<Path, SchemaFile> drafts = new LinkedHashMap<>();
        for (Path file : files) {
            try {
                drafts.put(
                        file,
                        new SchemaFile(columns, skip, rare.get(file), List.of())
                                .withBorrower(borrower)
                                .withFormat(formatOf(file, kinds, unread)));
            } catch (ImportException e) {
                throw e.in(file);
            }
        }
        return drafts;
    }

    /** The first file to have a column gives its name's spelling. */
    private void open(List<Path> files, Function<Path, Format> given, Set<String> expected) throws IOException {
        Set<String> names = new LinkedHashSet<>(expected);
        for (Path file : files) {
            try {
                readers.put(file, FormatReader.open(file, given.apply(file), new ColumnNames(names)));
                names.addAll(readers.get(file).columns());
            } catch (ImportException e) {
                throw e.in(file);
            }
        }
    }

    private boolean isSomeSitesPartition(String column, Set<Path> holders) {
        return holders.size() < readers.size()
                && holders.stream()
                        .allMatch(file -> readers.get(file).partitions().contains(column));
    }

    private Format formatOf(Path file, Map<String, Column.Kind> kinds, List<String> skip) throws ImportException {
        FormatReader reader = readers.get(file);
        FormatSurvey survey = new FormatSurvey(reader, skip);
        tallies.forEach((name, parts) -> {
            if (parts.containsKey(file) && reader.storedKind(name) == Column.Kind.TEXT) {
                survey.add(name, kinds.get(name), parts.get(file));
            }
        });
        return survey.format();
    }

    private void tallyText(Path file, List<String> skip) throws IOException {
        FormatReader reader = readers.get(file);
        List<FormatReader.Field> untyped = new ArrayList<>();
        for (String name : reader.columns()) {
            if (!skip.contains(name)) {
                KindTally tally = new KindTally();
                tallies.computeIfAbsent(name, _ -> new HashMap<>()).put(file, tally);
                if (reader.storedKind(name) == Column.Kind.TEXT) {
                    untyped.add(observing(reader, name, tally::add));
                }
            }
        }
        scan(reader, untyped);
    }

    /** A typed column's cells are read only if they must be weighed against another file's words. */
    private void tallyTyped(Path file) throws IOException {
        FormatReader reader = readers.get(file);
        List<FormatReader.Field> disputed = new ArrayList<>();
        tallies.forEach((name, parts) -> {
            if (parts.containsKey(file) && reader.storedKind(name) != Column.Kind.TEXT) {
                if (parts.values().stream().anyMatch(part -> part.wordCells() > 0)) {
                    disputed.add(observing(reader, name, parts.get(file)::add));
                } else {
                    parts.get(file).addStored(reader.storedKind(name));
                }
            }
        });
        scan(reader, disputed);
    }

    /**
     * Odd cells among numbers or dates are mistakes, however many, and the import will point out the first. As text the
     * column would give codes to a script that expects its values. One file's words do not outvote another's values.
     */
    private Column.Kind kindOf(Collection<KindTally> parts) {
        KindTally all = new KindTally();
        parts.forEach(all::addAll);
        if (parts.stream().anyMatch(KindTally::holdsMonths)) {
            return Column.Kind.DATE;
        }
        boolean values =
                all.holdsValues() || parts.stream().anyMatch(part -> part.cells() >= threshold && part.holdsValues());
        return values && !all.holdsGroups(threshold) ? all.usualValue() : Column.Kind.TEXT;
    }

    /** Adds the file's common values to the levels, and returns its rare ones. */
    private Map<String, Set<String>> findLevels(
            FormatReader reader, List<String> names, Map<String, Set<String>> levels) throws IOException {
        Map<String, Map<String, Long>> counts = new HashMap<>();
        scan(
                reader,
                names.stream()
                        .map(name -> {
                            Map<String, Long> tally = counts.computeIfAbsent(name, _ -> new HashMap<>());
                            return observing(reader, name, cell -> count(Spelling.of(cell), reader.hasNulls(), tally));
                        })
                        .toList());
        Map<String, Set<String>> rare = new TreeMap<>();
        counts.forEach((name, tally) -> {
            Set<String> common = tally.keySet().stream()
                    .filter(text -> tally.get(text) >= threshold
                            && text.length() <= MAX_LEVEL_LENGTH
                            && !text.equals(SchemaFile.OTHER))
                    .sorted(Comparator.<String, Long>comparing(tally::get)
                            .reversed()
                            .thenComparing(Comparator.naturalOrder()))
                    .limit(MAX_LEVELS_OF_A_FILE)
                    .collect(Collectors.toSet());
            levels.computeIfAbsent(name, _ -> new TreeSet<>()).addAll(common);
            tally.keySet().removeAll(common);
            Set<String> own = new TreeSet<>(tally.keySet());
            if (own.size() > MAX_RARE_VALUES) {
                own.removeIf(text -> !Decoders.isMissing(text, Column.Kind.TEXT));
                own.add(SchemaFile.ANY);
            }
            rare.put(name, own);
        });
        return rare;
    }

    /** Where a file has nulls of its own, NA is North America. Hive writes its mark for null into such files all the same. */
    private static void count(String text, boolean hasNulls, Map<String, Long> tally) {
        if (hasNulls ? !text.isEmpty() && !text.equals("\\N") : !Decoders.isMissing(text, Column.Kind.TEXT)) {
            tally.merge(
                    tally.size() < MAX_VALUES_COUNTED || tally.containsKey(text) ? text : SchemaFile.OTHER,
                    1L,
                    Long::sum);
        }
    }

    private static FormatReader.Field observing(FormatReader reader, String name, Consumer<String> observer) {
        MissingMarks marks = new MissingMarks(reader.format());
        return FormatReader.Field.observing(name, text -> {
            if (!marks.include(text)) {
                observer.accept(text);
            }
        });
    }

    private static void scan(FormatReader reader, List<FormatReader.Field> fields) throws IOException {
        reader.scan(fields, _ -> true);
    }
}
