package org.larkspur.site.source;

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
import java.util.stream.Collectors;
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
        return of(files, List.of(), threshold);
    }

    /** @param skip the columns to leave out, each of which some file must have */
    public static Map<Path, SchemaFile> of(List<Path> files, List<String> skip, int threshold) throws IOException {
        return new SchemaDraft(threshold).draft(files, skip);
    }

    private Map<Path, SchemaFile> draft(List<Path> files, List<String> skip) throws IOException {
        for (Path file : files) {
            try {
                readers.put(file, FormatReader.open(file, ImportRules.CURRENT));
                tallyText(file, skip);
            } catch (ImportException e) {
                throw e.in(file);
            }
        }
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
        return files.stream()
                .collect(Collectors.toMap(
                        file -> file, file -> new SchemaFile(columns, skip, rare.get(file), List.of())));
    }

    private void tallyText(Path file, List<String> skip) throws IOException {
        FormatReader reader = readers.get(file);
        List<FormatReader.Field> untyped = new ArrayList<>();
        for (String name : reader.columns()) {
            if (!skip.contains(name)) {
                KindTally tally = new KindTally();
                tallies.computeIfAbsent(name, _ -> new HashMap<>()).put(file, tally);
                if (reader.storedKind(name) == Column.Kind.TEXT) {
                    untyped.add(observing(name, Column.Kind.NUMBER, tally::add));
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
                    disputed.add(observing(name, Column.Kind.NUMBER, parts.get(file)::add));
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
            rare.put(name, new TreeSet<>(tally.size() > MAX_RARE_VALUES ? Set.of(SchemaFile.ANY) : tally.keySet()));
        });
        return rare;
    }

    private static FormatReader.Field observing(String name, Column.Kind kind, Consumer<String> observer) {
        return new FormatReader.Field(name, Column.Kind.TEXT, Set.of(), text -> {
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
