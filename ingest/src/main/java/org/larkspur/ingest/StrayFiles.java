package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;

/** What a folder holds besides its datasets and their schemas. None of it is read, so none of it may seem meant to be. */
public final class StrayFiles {
    private static final Pattern DATA_AND_MORE = Pattern.compile(".*\\.(" + DataFiles.TABLES + ")[^a-z].*");

    /** Such as backup, archive_2023, loans_old or loans.bak. */
    private static final Pattern BACKUP =
            Pattern.compile("(?i)(?:(?<of>[^=]+)[-_. ])?(backups?|bak|old|archives?|previous)([-_. ]?\\d[-_.\\d]*)?");

    /** A larger file is taken for something else, so that it cannot fill the heap. */
    private static final long MAX_SCHEMA_BYTES = 1 << 20;

    private static final List<String> SETTINGS =
            List.of(SchemaFile.SHARED, SchemaFile.RARE, Format.SUFFIX, ControlTotal.SUFFIX);

    private StrayFiles() {}

    /**
     * Their names. Hidden ones do not count.
     *
     * @param datasets those that the folder has
     * @param others those that the site has, and would keep as they are, or that other sites have
     * @throws ImportException if one looks like data or like a dataset's schema, or is named after one of the others
     */
    public static List<String> in(Path folder, Set<DatasetName> datasets, Set<DatasetName> others) throws IOException {
        List<String> sources =
                SourceFiles.sourcesIn(folder).stream().map(DataFiles::name).toList();
        List<String> strays = unread(folder, datasets).stream()
                .filter(name -> !sources.contains(name))
                .toList();
        for (String stray : strays) {
            String name = stray.toLowerCase(Locale.ROOT);
            // A checksum has the whole name of its file, and more: loans.csv.sha256.
            boolean isCompanion = isBackupOf(name, datasets)
                    || (isNamedAfter(name, datasets)
                            && DATA_AND_MORE.matcher(name).matches());
            if (DataFiles.isNamedAsData(name)
                    || (!isNamedAfter(name, datasets)
                            && (DATA_AND_MORE.matcher(name).matches() || isNamedAfter(name, others)))
                    || (!isCompanion
                            && Files.isReadable(folder.resolve(stray))
                            && DataFiles.holdsData(folder.resolve(stray)))) {
                throw passedOver(folder.resolve(stray));
            }
        }
        requireNoMisnamedSchema(
                folder, datasets, datasets.stream().allMatch(dataset -> SchemaFile.isIn(folder, dataset.name())));
        return strays;
    }

    /** @throws ImportException if a file that lies beside the sites' folders looks like data */
    public static void requireNoneBesideSites(Path data, Set<DatasetName> datasets) throws IOException {
        for (String stray : unread(data, datasets)) {
            Path file = data.resolve(stray);
            if (!Files.isDirectory(file)
                    && !isBackupOf(stray.toLowerCase(Locale.ROOT), datasets)
                    && DataFiles.holdsData(file)) {
                throw new ImportException(
                                "it would be passed over, since it is in no site's folder. A dataset belongs in <site>/<dataset>.parquet or .csv. Put it there, or move it away")
                        .in(file);
            } else if (!Files.exists(file)) {
                throw new ImportException("it is a link that leads nowhere").in(file);
            }
        }
    }

    static boolean isBackup(String name) {
        return BACKUP.matcher(name).matches();
    }

    /** Where loans_old stands without loans, it may be all that the lender has. */
    private static boolean isBackupOf(String name, Set<DatasetName> datasets) {
        Matcher backup = BACKUP.matcher(name);
        return backup.matches() && (backup.group("of") == null || isNamedAfter(backup.group("of"), datasets));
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
            // Some editors add .txt to whatever they save.
            String bare = stray.replaceFirst("(?i)\\.txt$", "");
            String meant = Files.exists(folder.resolve(bare)) ? name : bare.toLowerCase(Locale.ROOT);
            if ((isNamedAfter(name, datasets) && SETTINGS.stream().anyMatch(meant::endsWith))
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
                    .filter(name -> !name.startsWith(".") && datasets.stream().noneMatch(own -> isSettingOf(name, own)))
                    .sorted()
                    .toList();
        }
    }

    private static ImportException passedOver(Path file) {
        return new ImportException(
                        "it would be passed over. A dataset is <dataset>.parquet, delimited text in <dataset>.csv, .tsv or .txt (and .gz), or a folder <dataset> of such parts, named like part-1.csv. Beside it may be <dataset>.schema.json, .rare.json, .format.json and .rows. Rename or convert it, or move it away")
                .in(file);
    }

    private static boolean isSettingOf(String name, DatasetName dataset) {
        return SETTINGS.stream().anyMatch(suffix -> name.equals(dataset + suffix))
                || Manifests.isNamedAfter(name, dataset.name());
    }

    private static boolean isNamedAfter(String name, Set<DatasetName> datasets) {
        return datasets.stream()
                .anyMatch(dataset -> (name + ".").startsWith(dataset.name().toLowerCase(Locale.ROOT) + "."));
    }
}
