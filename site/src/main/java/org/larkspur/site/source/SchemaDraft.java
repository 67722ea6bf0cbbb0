package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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
import java.util.stream.Collectors;
import java.util.stream.LongStream;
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

    private static final int KINDS = Column.Kind.values().length;

    private final int threshold;
    private final Map<Path, FormatReader> readers = new LinkedHashMap<>();

    private SchemaDraft(int threshold) {
        this.threshold = threshold;
    }

    /** One schema for the files of a dataset, with each file's own rare values. */
    public static Map<Path, SchemaFile> of(List<Path> files, int threshold) throws IOException {
        return new SchemaDraft(threshold).draft(files);
    }

    private Map<Path, SchemaFile> draft(List<Path> files) throws IOException {
        Map<String, long[]> kinds = new LinkedHashMap<>();
        for (Path file : files) {
            try {
                readers.put(file, FormatReader.open(file));
                countKinds(readers.get(file), kinds);
            } catch (ImportException e) {
                throw e.in(file);
            }
        }
        Map<String, Set<String>> levels = new HashMap<>();
        Map<Path, Map<String, Set<String>>> rare = new HashMap<>();
        for (Path file : files) {
            List<String> texts = readers.get(file).columns().stream()
                    .filter(name -> kindOf(kinds.get(name)) == Column.Kind.TEXT)
                    .toList();
            rare.put(file, findLevels(readers.get(file), texts, levels));
        }
        for (Map<String, Set<String>> own : rare.values()) {
            own.forEach((name, values) -> values.removeAll(levels.get(name)));
            own.values().removeIf(Set::isEmpty);
        }
        List<Column> columns = new ArrayList<>();
        kinds.forEach((name, counts) -> {
            Set<String> named = new LinkedHashSet<>(levels.getOrDefault(name, Set.of()));
            if (rare.values().stream().anyMatch(own -> own.containsKey(name))) {
                named.add(SchemaFile.OTHER);
            }
            columns.add(new Column(name, kindOf(counts), List.copyOf(named)));
        });
        return files.stream()
                .collect(Collectors.toMap(
                        file -> file, file -> new SchemaFile(columns, List.of(), rare.get(file), List.of())));
    }

    private void countKinds(FormatReader reader, Map<String, long[]> kinds) throws IOException {
        List<FormatReader.Field> untyped = new ArrayList<>();
        for (String name : reader.columns()) {
            long[] counts = kinds.computeIfAbsent(name, _ -> new long[KINDS]);
            if (reader.storedKind(name) == Column.Kind.TEXT) {
                untyped.add(observing(
                        name,
                        Column.Kind.NUMBER,
                        text -> counts[Decoders.kindOf(text).ordinal()]++));
            } else {
                // Its cells are not read. A column that was empty is stored as a number, so it has little weight.
                counts[reader.storedKind(name).ordinal()] += reader.storedKind(name) == Column.Kind.NUMBER ? 1 : 2;
            }
        }
        scan(reader, untyped);
    }

    /** A few cells of another kind are mistakes, which the import will point out. Many make the column text. */
    private Column.Kind kindOf(long[] counts) {
        long all = LongStream.of(counts).sum();
        Column.Kind usual = Collections.max(
                List.of(Column.Kind.values()), Comparator.comparingLong(kind -> counts[kind.ordinal()]));
        long numeric = counts[Column.Kind.NUMBER.ordinal()] + counts[Column.Kind.BOOLEAN.ordinal()];
        long odd = all - counts[usual.ordinal()];
        return numeric < all && (odd >= threshold || odd * 20 > all) && counts[Column.Kind.TEXT.ordinal()] > 0
                ? Column.Kind.TEXT
                : usual;
    }

    /** Adds the file's common values to the levels, and returns its rare ones. */
    private Map<String, Set<String>> findLevels(
            FormatReader reader, List<String> names, Map<String, Set<String>> levels) throws IOException {
        Map<String, Map<String, Long>> tallies = new HashMap<>();
        scan(
                reader,
                names.stream()
                        .map(name -> {
                            Map<String, Long> tally = tallies.computeIfAbsent(name, _ -> new HashMap<>());
                            return observing(
                                    name,
                                    Column.Kind.TEXT,
                                    text -> tally.merge(
                                            tally.size() < MAX_VALUES_COUNTED || tally.containsKey(text)
                                                    ? text
                                                    : SchemaFile.OTHER,
                                            1L,
                                            Long::sum));
                        })
                        .toList());
        Map<String, Set<String>> rare = new TreeMap<>();
        tallies.forEach((name, tally) -> {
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
            rare.put(name, new TreeSet<>(tally.size() > MAX_RARE_VALUES ? Set.of(SchemaFile.ANY) : tally.keySet()));
        });
        return rare;
    }

    private static FormatReader.Field observing(String name, Column.Kind kind, Consumer<String> observer) {
        return new FormatReader.Field(name, Column.Kind.TEXT, text -> {
            if (!Decoders.isMissing(text, kind)) {
                observer.accept(text);
            }
            return 0;
        });
    }

    private static void scan(FormatReader reader, List<FormatReader.Field> fields) throws IOException {
        if (!fields.isEmpty()) {
            reader.read(fields, (_, _, _) -> {});
        }
    }
}
