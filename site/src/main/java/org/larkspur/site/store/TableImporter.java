package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SchemaFile;
import org.larkspur.site.source.SourceFiles;
import org.larkspur.site.store.Publication.Part;

/** Turns an owner's files, or a program's rows, into tables in the {@link TableDirectory}. No job can see one until a publication names it. */
final class TableImporter {
    private final TableDirectory directory;
    private final VersionArchive archive;
    private final Secret keySecret;

    private record Origin(DatasetName dataset, Path source, String schema) {}

    TableImporter(TableDirectory directory, VersionArchive archive, Secret keySecret) {
        this.directory = directory;
        this.archive = archive;
        this.keySecret = keySecret;
    }

    /** A dataset with a duplicate key is taken in, so that the site can start. */
    List<Part> first(Path folder) throws IOException {
        return read(originsIn(folder));
    }

    List<Part> next(Path folder) throws IOException {
        List<Origin> origins = originsIn(folder);
        List<Part> parts = read(origins);
        for (int i = 0; i < parts.size(); i++) {
            if (hasDuplicateKey(parts.get(i))) {
                throw duplicateKey().in(origins.get(i).source());
            }
            if (losesKeys(parts.get(i))) {
                throw new ImportException(
                                "it has no column 'key', unlike the version being served, so its joins would fail. To do without keys, publish it under another name")
                        .in(origins.get(i).source());
            }
        }
        return parts;
    }

    List<Part> fromMemory(Map<DatasetName, RowSource> datasets) throws IOException {
        List<Part> parts = new ArrayList<>();
        for (Map.Entry<DatasetName, RowSource> dataset : datasets.entrySet()) {
            TableDraft draft = draftOf(dataset.getKey());
            try {
                parts.add(install(
                        draft,
                        new Part(dataset.getKey(), TableWriter.write(dataset.getValue(), draft, keySecret), "")));
                if (hasDuplicateKey(parts.getLast())) {
                    throw duplicateKey();
                }
            } catch (ImportException e) {
                throw e.in(dataset.getKey());
            }
        }
        return parts;
    }

    /** Installs the part's table, if the folder has a file that gives it to the bit. */
    void salvage(Path folder, Part part) throws IOException {
        Optional<Path> file = SourceFiles.find(folder, part.dataset());
        if (file.isPresent()) {
            SchemaFile recorded = SchemaFile.read(archive.schema(part.schema()), SchemaFile.NONE);
            Origin origin = originOf(part.dataset(), file.get(), recorded);
            if (draft(List.of(origin)).getFirst().table().equals(part.table())) {
                install(draftOf(part.dataset()), part);
            }
        }
    }

    private List<Origin> originsIn(Path folder) throws IOException {
        List<Origin> origins = new ArrayList<>();
        for (Map.Entry<DatasetName, Path> file : SourceFiles.in(folder).entrySet()) {
            origins.add(originOf(file.getKey(), file.getValue(), servedSchema(file.getKey())));
        }
        return origins;
    }

    private Origin originOf(DatasetName dataset, Path source, SchemaFile fallback) throws IOException {
        SchemaFile schema = SchemaFile.in(source.getParent(), dataset.name(), fallback);
        return new Origin(dataset, source, archive.keepSchema(schema.json()));
    }

    /** It holds for the next version too, unless that brings its own. */
    private SchemaFile servedSchema(DatasetName dataset) throws IOException {
        Optional<Part> served = served(dataset);
        if (served.isEmpty()) {
            return SchemaFile.NONE;
        }
        return SchemaFile.read(archive.schema(served.get().schema()), SchemaFile.NONE)
                .keepingOrder(footerOf(served.get()).schema().names());
    }

    private List<Part> read(List<Origin> origins) throws IOException {
        List<ImportProcess.Written> tables = draft(origins);
        List<Part> parts = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            Origin origin = origins.get(i);
            parts.add(install(
                    draftOf(origin.dataset()),
                    new Part(
                            origin.dataset(),
                            tables.get(i).table(),
                            origin.schema(),
                            tables.get(i).currencies())));
        }
        return parts;
    }

    private List<ImportProcess.Written> draft(List<Origin> origins) throws IOException {
        List<ImportProcess.Task> tasks = new ArrayList<>();
        for (Origin origin : origins) {
            tasks.add(new ImportProcess.Task(
                    origin.source(), archive.schema(origin.schema()), draftOf(origin.dataset())));
        }
        return ImportProcess.run(tasks, directory.draftFolder(), keySecret);
    }

    Part install(TableDraft draft, Part part) throws IOException {
        Durable.copy(draft.fingerprints(), archive.fingerprints(part.table()));
        directory.install(draft, part.table());
        return part;
    }

    private boolean hasDuplicateKey(Part part) {
        return footerOf(part).keys().equals(KeyDigest.AMBIGUOUS);
    }

    private boolean losesKeys(Part part) throws IOException {
        return footerOf(part).rows() > 0
                && !footerOf(part).hasKeys()
                && served(part.dataset())
                        .map(this::footerOf)
                        .filter(before -> before.rows() > 0 && before.hasKeys())
                        .isPresent();
    }

    private Optional<Part> served(DatasetName dataset) throws IOException {
        return archive.publications().reversed().stream()
                .flatMap(version -> version.part(dataset).stream())
                .findFirst();
    }

    private Footer footerOf(Part part) {
        return directory.find(part.table()).orElseThrow().footer();
    }

    private static ImportException duplicateKey() {
        return new ImportException(
                "column 'key' has a duplicate: two rows have the same key (KEY_MISMATCH). A dataset that is never joined may leave the column out");
    }

    TableDraft draftOf(DatasetName dataset) throws IOException {
        return new TableDraft(directory.draftFolder().resolve(dataset.name()));
    }
}
