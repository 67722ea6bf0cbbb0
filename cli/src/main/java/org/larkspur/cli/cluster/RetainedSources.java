package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.DataFile;
import org.larkspur.cli.Folders;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;

/** A site's {@code source_dir}: the files that it first imports, beside their schemas. The site copies them from there. */
final class RetainedSources {
    private RetainedSources() {}

    /** A second link costs no space. Across file systems it has to be a copy. */
    static void keep(DataFile file, Path folder) throws IOException {
        for (Path part : SourceFiles.filesOf(file.path())) {
            Path kept = folder.resolve(file.path().getParent().relativize(part));
            Files.createDirectories(kept.getParent());
            try {
                Files.createLink(kept, part.toRealPath());
            } catch (IOException | UnsupportedOperationException otherFileSystem) {
                Files.copy(part, kept);
            }
        }
    }

    /** After an erasure. The owner's own files stay, and so does each schema, which has no rare value. */
    static void forget(Set<DatasetName> datasets, Path folder) throws IOException {
        for (DatasetName dataset : datasets) {
            Optional<Path> source = SourceFiles.find(folder, dataset);
            if (source.isPresent()) {
                Folders.delete(source.get());
            }
            Files.deleteIfExists(folder.resolve(dataset + SchemaFile.RARE));
        }
    }

    /** The sites that share none of their datasets with another. */
    static List<String> partners(List<DataFile> files) {
        Map<String, Long> holders =
                files.stream().collect(Collectors.groupingBy(DataFile::dataset, Collectors.counting()));
        Set<String> lenders = files.stream()
                .filter(file -> holders.get(file.dataset()) > 1)
                .map(DataFile::site)
                .collect(Collectors.toSet());
        return files.stream()
                .map(DataFile::site)
                .filter(site -> !lenders.contains(site))
                .distinct()
                .sorted()
                .toList();
    }

    /** Each site's largest file as a share of the largest dataset, going by the files' sizes. */
    static SortedMap<String, Double> shares(List<DataFile> files) throws IOException {
        Map<String, Long> datasets = new HashMap<>();
        for (DataFile file : files) {
            datasets.merge(file.dataset(), file.bytes(), Long::sum);
        }
        double largest = Math.max(1, Collections.max(datasets.values()));
        SortedMap<String, Double> shares = new TreeMap<>();
        for (DataFile file : files) {
            shares.merge(file.site(), file.bytes() / largest, Math::max);
        }
        return shares;
    }
}
