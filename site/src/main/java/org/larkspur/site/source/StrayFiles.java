package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;

/** What a folder holds besides its datasets and their schemas. None of it is read, so none of it may seem meant to be. */
public final class StrayFiles {
    private static final String TABLES =
            "csv|tsv|psv|parquet|parq|pq|xlsx?|ods|feather|arrow|orc|avro|sas7bdat|dta|sav";
    private static final Pattern DATA = Pattern.compile(".*\\.(" + TABLES + "|gz|bz2|xz|zst|zip|7z|tar|tgz)");
    private static final Pattern DATA_AND_MORE = Pattern.compile(".*\\.(" + TABLES + ")[^a-z].*");

    /** A larger file is taken for something else, so that it cannot fill the heap. */
    private static final long MAX_SCHEMA_BYTES = 1 << 20;

    private StrayFiles() {}

    /**
     * Their names. Hidden ones do not count.
     *
     * @param datasets those that the folder has
     * @param others those that the site has, and would keep as they are
     * @throws ImportException if one looks like data or like a dataset's schema, or is named after one of the others
     */
    public static List<String> in(Path folder, Set<DatasetName> datasets, Set<DatasetName> others) throws IOException {
        List<String> strays = unread(folder, datasets);
        for (String stray : strays) {
            String name = stray.toLowerCase(Locale.ROOT);
            if (DATA.matcher(name).matches()
                    || (!isNamedAfter(name, datasets)
                            && (DATA_AND_MORE.matcher(name).matches() || isNamedAfter(name, others)))) {
                throw passedOver(folder.resolve(stray));
            }
        }
        requireNoMisnamedSchema(
                folder, datasets, datasets.stream().allMatch(dataset -> SchemaFile.isIn(folder, dataset.name())));
        return strays;
    }

    /**
     * The schema of a dataset that is not here is harmless, unless it skips columns and may be meant for one that is.
     *
     * @param allHaveOne no dataset lacks a schema
     */
    public static void requireNoMisnamedSchema(Path folder, Set<DatasetName> datasets, boolean allHaveOne)
            throws IOException {
        for (String stray : unread(folder, datasets)) {
            String name = stray.toLowerCase(Locale.ROOT);
            if ((isNamedAfter(name, datasets) && (name.endsWith(SchemaFile.SHARED) || name.endsWith(SchemaFile.RARE)))
                    || (!allHaveOne
                            && (name.contains("schema") || name.endsWith(".json"))
                            && skipsColumns(folder.resolve(stray)))) {
                throw passedOver(folder.resolve(stray));
            }
        }
    }

    private static boolean skipsColumns(Path file) {
        try {
            return Files.isRegularFile(file)
                    && Files.size(file) <= MAX_SCHEMA_BYTES
                    && !SchemaFile.read(file, SchemaFile.NONE).skip().isEmpty();
        } catch (IOException notASchema) {
            return false;
        }
    }

    private static List<String> unread(Path folder, Set<DatasetName> datasets) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.startsWith(".") && datasets.stream().noneMatch(own -> isRead(name, own)))
                    .sorted()
                    .toList();
        }
    }

    private static ImportException passedOver(Path file) {
        return new ImportException(
                        "it would be passed over. Only <dataset>.parquet or <dataset>.csv is read, with the <dataset>.schema.json and <dataset>.rare.json beside it. Rename or convert it, or move it away")
                .in(file);
    }

    private static boolean isRead(String name, DatasetName dataset) {
        return Stream.of(SourceFiles.PARQUET, SourceFiles.CSV, SchemaFile.SHARED, SchemaFile.RARE)
                .anyMatch(suffix -> name.equals(dataset + suffix));
    }

    private static boolean isNamedAfter(String name, Set<DatasetName> datasets) {
        return datasets.stream()
                .anyMatch(dataset -> (name + ".").startsWith(dataset.name().toLowerCase(Locale.ROOT) + "."));
    }
}
