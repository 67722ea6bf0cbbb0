package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;

/** The datasets of a folder. The source of each is a file, such as {@code <dataset>.parquet}, or a folder of parts. */
public final class SourceFiles {
    /** As Spark, Snowflake, BigQuery and Redshift name a part, and nobody would name a dataset. */
    private static final Pattern WAREHOUSE_PART =
            Pattern.compile("part-(\\w-)?\\d{5}.*|data(_\\d+){3}|.*0{6}\\d{6}|.*\\d{4}_part_\\d+");

    /** The same, and more: part-1, data_0, 2024, or a hash. */
    private static final Pattern PART = Pattern.compile(
            "(?i)(.*part|data|chunk|batch)[-_.r]*\\d.*|\\d.*|\\p{XDigit}{8}.*|" + WAREHOUSE_PART.pattern());

    private static final Pattern PARTITION = Pattern.compile(".*[\\d=].*|_NULL_");

    private SourceFiles() {}

    /** Hidden files are passed over, and so are those that {@link StrayFiles} finds harmless. */
    public static SortedMap<DatasetName, Path> in(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new ImportException("there is no such folder").in(folder);
        }
        SortedMap<DatasetName, Path> datasets = new TreeMap<>();
        for (Path source : sourcesIn(folder)) {
            if (!Files.isDirectory(source)
                    && WAREHOUSE_PART.matcher(nameOf(source)).matches()) {
                throw new ImportException(
                                "it is one part of an export. Put the parts in a folder that is named after their dataset")
                        .in(source);
            }
            Path rival = datasets.put(datasetOf(source), source);
            if (rival != null) {
                throw new ImportException("the same dataset is also in " + rival.getFileName()).in(source);
            }
        }
        StrayFiles.in(folder, datasets.keySet(), Set.of());
        if (datasets.isEmpty()) {
            throw new ImportException("there is no .parquet or .csv file in it, such as <dataset>.parquet").in(folder);
        }
        return datasets;
    }

    /** The folder's source of one dataset, whatever else it holds. */
    public static Optional<Path> find(Path folder, DatasetName dataset) throws IOException {
        return Files.isDirectory(folder)
                ? sourcesIn(folder).stream()
                        .filter(source -> nameOf(source).equals(dataset.name()))
                        .findFirst()
                : Optional.empty();
    }

    /** The name of a source's dataset. */
    public static String nameOf(Path source) {
        return DataFiles.stem(DataFiles.name(source));
    }

    /** The files that hold a source's rows. */
    public static List<Path> partsOf(Path source) throws IOException {
        try {
            return Files.isDirectory(source) ? DataFiles.partsIn(source) : List.of(source);
        } catch (ImportException e) {
            throw e.in(source);
        }
    }

    /** Its parts, and the files that list or count them. */
    public static List<Path> filesOf(Path source) throws IOException {
        List<Path> files = new ArrayList<>(partsOf(source));
        files.addAll(Manifests.of(source));
        Stream.of(ControlTotal.fileOf(source)).filter(Files::exists).forEach(files::add);
        return files;
    }

    static List<Path> sourcesIn(Path folder) throws IOException {
        List<Path> entries;
        try (Stream<Path> all = Files.list(folder.toAbsolutePath())) {
            entries = all.filter(entry -> !DataFiles.name(entry).startsWith("."))
                    .sorted()
                    .toList();
        }
        List<Path> sources = new ArrayList<>();
        for (Path entry : entries) {
            if (DataFiles.isReadable(entry)) {
                sources.add(entry);
            }
        }
        List<String> files = sources.stream().map(SourceFiles::nameOf).toList();
        for (Path entry : entries) {
            if (!sources.contains(entry) && Files.isDirectory(entry) && holdsParts(entry, files)) {
                sources.add(entry);
            }
        }
        return sources;
    }

    /** A folder such as raw/tape_2024.csv must not become a dataset, without the {@code skip} of the one made from it. */
    private static boolean holdsParts(Path folder, List<String> datasets) throws IOException {
        String own = DataFiles.name(folder);
        if (!Files.isReadable(folder)) {
            return false;
        } else if (SchemaFile.isIn(folder.getParent(), own)) {
            return DataFiles.holdsData(folder);
        }
        return !StrayFiles.isBackup(own)
                && DataFiles.holdsData(folder)
                && DataFiles.filesIn(folder).stream()
                        .map(folder::relativize)
                        .allMatch(file -> isPart(file, own, datasets));
    }

    private static boolean isPart(Path file, String dataset, List<String> others) {
        String name = nameOf(file);
        List<String> folders = DataFiles.foldersOf(file).toList();
        return name.startsWith(dataset)
                || (folders.stream().allMatch(PARTITION.asMatchPredicate().or(StrayFiles::isBackup))
                        && (PART.matcher(name).matches() || folders.stream().anyMatch(above -> above.contains("=")))
                        && others.stream().noneMatch(name::startsWith));
    }

    /** @param source a file, or a folder of parts */
    public static RowSource open(Path source, SchemaFile agreed) throws IOException {
        List<ControlTotal> totals = ControlTotal.of(source, agreed.format());
        Format format = agreed.format()
                .withRows(totals.isEmpty() ? null : totals.getFirst().rows());
        return new DecodedRows(FormatReader.open(source, format, agreed.expectedNames()), agreed, totals);
    }

    /** For rows that count only if they are a known table's to the bit. No total is held against them, and none is asked for. */
    public static RowSource openToRebuild(Path source, SchemaFile agreed) throws IOException {
        // The readers ask only whether there is a number.
        Format counted = agreed.format().withRows(0L);
        return new DecodedRows(FormatReader.open(source, counted, agreed.expectedNames()), agreed, List.of());
    }

    /**
     * A source that was opened here, for a dataset that is to be linked.
     *
     * @throws ImportException with the line, if a borrower has a second row
     */
    public static RowSource onePerBorrower(RowSource opened, Path scratch) throws IOException {
        return ((DecodedRows) opened).onePerBorrower(scratch);
    }

    /** Starts to load what will read this source, if that takes long. */
    public static void expect(Path source) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                if (DataFiles.isParquet(partsOf(source).getFirst())) {
                    DuckDb.connect().close();
                }
            } catch (IOException | SQLException | RuntimeException _) {
                // Opening the source will meet the same, and say so.
            }
        });
    }

    private static DatasetName datasetOf(Path file) throws ImportException {
        try {
            return new DatasetName(nameOf(file));
        } catch (IllegalArgumentException e) {
            throw new ImportException(e.getMessage()).in(file);
        }
    }
}
