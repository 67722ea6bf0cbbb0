package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;

/** The {@code <dataset>.parquet} and {@code <dataset>.csv} files of a folder. */
public final class SourceFiles {
    static final String PARQUET = ".parquet";
    static final String CSV = ".csv";

    private SourceFiles() {}

    /** Hidden files are passed over, and so are those that {@link StrayFiles} finds harmless. */
    public static SortedMap<DatasetName, Path> in(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new ImportException("there is no such folder").in(folder);
        }
        SortedMap<DatasetName, Path> datasets = new TreeMap<>();
        try (Stream<Path> entries = Files.list(folder.toAbsolutePath())) {
            for (Path file : entries.filter(SourceFiles::holdsData).sorted().toList()) {
                Path rival = datasets.put(datasetOf(file), file);
                if (rival != null) {
                    throw new ImportException("the same dataset is also in " + rival.getFileName()).in(file);
                }
            }
        }
        StrayFiles.in(folder, datasets.keySet(), Set.of());
        if (datasets.isEmpty()) {
            throw new ImportException("there is no .parquet or .csv file in it, such as <dataset>.parquet").in(folder);
        }
        return datasets;
    }

    /** The folder's file of one dataset, whatever else it holds. */
    public static Optional<Path> find(Path folder, DatasetName dataset) {
        return Stream.of(PARQUET, CSV)
                .map(suffix -> folder.resolve(dataset + suffix))
                .filter(Files::isRegularFile)
                .findFirst();
    }

    public static RowSource open(Path file, SchemaFile agreed) throws IOException {
        return open(file, agreed, ImportRules.CURRENT);
    }

    public static RowSource open(Path file, SchemaFile agreed, ImportRules rules) throws IOException {
        FormatReader reader = FormatReader.open(file, rules);
        return new Decoded(reader, agreed, agreed.fit(reader.columns(), rules), rules);
    }

    private record Decoded(FormatReader reader, SchemaFile agreed, Schema schema, ImportRules rules)
            implements RowSource {
        @Override
        public List<String> columns() {
            return schema.names();
        }

        @Override
        public boolean hasKeys() {
            return reader.hasKeys();
        }

        @Override
        public void sendTo(Sink sink) throws IOException {
            reader.read(schema.columns().stream().map(this::fieldOf).toList(), sink);
        }

        private FormatReader.Field fieldOf(Column column) {
            Set<String> rare = agreed.rare().getOrDefault(column.name(), Set.of());
            Set<String> listed = new HashSet<>(rare);
            listed.addAll(column.levels());
            Set<String> levels = column.levels().stream().map(String::strip).collect(Collectors.toSet());
            listed.removeIf(value -> levels.contains(ParquetReader.unescaped(value.strip())));
            return new FormatReader.Field(
                    column.name(),
                    column.kind(),
                    listed,
                    Decoders.of(column, rare, reader.storedKind(column.name()), rules));
        }
    }

    private static boolean holdsData(Path file) {
        String name = file.getFileName().toString();
        return !name.startsWith(".") && (name.endsWith(PARQUET) || name.endsWith(CSV));
    }

    private static DatasetName datasetOf(Path file) throws ImportException {
        String name = file.getFileName().toString();
        try {
            return new DatasetName(name.substring(0, name.lastIndexOf('.')));
        } catch (IllegalArgumentException e) {
            throw new ImportException(e.getMessage()).in(file);
        }
    }
}
