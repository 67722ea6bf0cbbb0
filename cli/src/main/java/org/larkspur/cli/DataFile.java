package org.larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.Format;
import org.larkspur.ingest.SchemaDraft;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.ingest.StrayFiles;
import org.larkspur.site.policy.SitePolicy;

/** One site's part of one dataset: a file such as {@code DATA/<site>/<dataset>.parquet}, or a folder of parts. */
public record DataFile(String site, String dataset, Path path) {
    public static List<DataFile> inSiteFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new CommandFailure(Exit.USAGE, folder + " is not a folder");
        }
        String site = folder.getFileName().toString();
        return SourceFiles.in(folder).entrySet().stream()
                .map(file -> new DataFile(site, file.getKey().name(), file.getValue()))
                .toList();
    }

    /** Every folder in {@code data} is a site. */
    public static List<DataFile> inDataFolder(Path data) throws IOException {
        if (!Files.isDirectory(data)) {
            throw new CommandFailure(Exit.USAGE, data + " is not a folder");
        }
        List<DataFile> files = new ArrayList<>();
        for (Path site : Folders.list(data)) {
            if (Files.isDirectory(site)) {
                files.addAll(inSiteFolder(site));
            }
        }
        if (files.isEmpty()) {
            throw new CommandFailure(data + " holds no sites: the files belong in <site>/<dataset>.parquet or .csv");
        }
        requireNoSiteLeftOut(files);
        StrayFiles.requireNoneBesideSites(data, datasetsOf(files));
        StrayFiles.requireNoMisnamedSchema(
                data,
                datasetsOf(files),
                files.stream()
                        .allMatch(file -> SchemaFile.isIn(data, file.dataset)
                                || SchemaFile.isIn(file.path.getParent(), file.dataset)));
        return files;
    }

    /** A site that seems to have meant another's dataset must not be taken to lack it, since jobs would run without its rows. */
    private static void requireNoSiteLeftOut(List<DataFile> files) throws IOException {
        Map<String, DataFile> spellings = new HashMap<>();
        for (DataFile file : files) {
            DataFile first = spellings.computeIfAbsent(file.dataset.toLowerCase(Locale.ROOT), _ -> file);
            if (!first.dataset.equals(file.dataset) && !first.site.equals(file.site)) {
                throw new CommandFailure(file.path + ": its name differs from that of " + first.path
                        + " only by case, so they would be two datasets. Rename one");
            }
        }
        Map<String, Set<String>> holders = files.stream()
                .collect(Collectors.groupingBy(
                        DataFile::dataset, Collectors.mapping(DataFile::site, Collectors.toSet())));
        for (DataFile file : files) {
            String undated = file.dataset.replaceFirst("[-_.]\\d.*", "");
            if (holders.containsKey(undated) && Collections.disjoint(holders.get(undated), holders.get(file.dataset))) {
                throw new CommandFailure(file.path + ": other sites call their dataset " + undated
                        + ", so its rows would be left out of that. Rename it, or put it in a folder " + undated);
            }
        }
        for (List<DataFile> own :
                files.stream().collect(Collectors.groupingBy(DataFile::site)).values()) {
            StrayFiles.in(own.getFirst().path.getParent(), datasetsOf(own), datasetsOf(files));
        }
    }

    private static Set<DatasetName> datasetsOf(List<DataFile> files) {
        return files.stream().map(file -> new DatasetName(file.dataset)).collect(Collectors.toSet());
    }

    /** Of all its parts. */
    public long bytes() throws IOException {
        long bytes = 0;
        for (Path part : SourceFiles.partsOf(path)) {
            bytes += Files.size(part);
        }
        return bytes;
    }

    /**
     * How each of these files of one dataset is to be read: by the schema beside it, or in DATA itself, or else by a draft.
     * Numbers that every site has in one order need none, which leaves owners free to publish other columns later.
     *
     * @param owner is shown a draft that is used
     */
    public static Map<DataFile, SchemaFile> schemas(List<DataFile> files, PrintWriter owner) throws IOException {
        Map<DataFile, SchemaFile> schemas = new HashMap<>();
        for (DataFile file : files) {
            Path folder = file.path.getParent();
            SchemaFile shared = SchemaFile.in(folder.getParent(), file.dataset, SchemaFile.NONE);
            schemas.put(file, SchemaFile.in(folder, file.dataset, shared));
        }
        if (schemas.values().stream().allMatch(schema -> schema.columns().isEmpty())) {
            List<String> skip = files.stream()
                    .flatMap(file -> schemas.get(file).skip().stream())
                    .distinct()
                    .toList();
            String borrower = files.stream()
                    .map(file -> schemas.get(file).borrower())
                    .filter(name -> !name.isEmpty())
                    .findFirst()
                    .orElse("");
            Map<Path, Format> given = files.stream()
                    .collect(Collectors.toMap(
                            DataFile::path, file -> schemas.get(file).format()));
            Map<Path, SchemaFile> drafts = SchemaDraft.of(
                    files.stream().map(DataFile::path).toList(),
                    skip,
                    borrower,
                    given::get,
                    SitePolicy.LEAST_THRESHOLD);
            schemas.replaceAll(
                    (file, own) -> own.withFormat(drafts.get(file.path).format()));
            SchemaFile draft = drafts.get(files.getFirst().path);
            if (!skip.isEmpty() || !draft.borrower().isEmpty() || isNeeded(draft, schemas)) {
                schemas.replaceAll((file, own) -> drafts.get(file.path).withChoicesOf(own));
                owner.printf(
                        "Drafted a schema for %1$s. If it is wrong, put a %1$s.schema.json beside the files.%n%2$s%n",
                        files.getFirst().dataset, draft.summary());
            }
            for (DataFile file : files) {
                String found = schemas.get(file).format().summary();
                if (!found.isEmpty()) {
                    owner.println("Reading " + file.path + " with " + found + ".");
                }
            }
            owner.flush();
        }
        return schemas;
    }

    private static boolean isNeeded(SchemaFile draft, Map<DataFile, SchemaFile> schemas) throws IOException {
        Set<List<String>> orders = new HashSet<>();
        for (Map.Entry<DataFile, SchemaFile> file : schemas.entrySet()) {
            orders.add(SourceFiles.open(file.getKey().path, file.getValue()).columns());
        }
        return draft.columns().stream().anyMatch(column -> column.kind() != Column.Kind.NUMBER)
                || (orders.size() > 1
                        && orders.stream()
                                .allMatch(
                                        order -> order.size() >= draft.columns().size()));
    }
}
