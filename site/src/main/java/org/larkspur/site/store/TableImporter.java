package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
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

/** Turns sources into tables in the {@link TableDirectory}. No job can see one until a publication names it. */
final class TableImporter {
    private final TableDirectory directory;
    private final VersionArchive archive;
    private final Secret keySecret;

    private record Origin(DatasetName dataset, String source, Path shownAs) {}

    TableImporter(TableDirectory directory, VersionArchive archive, Secret keySecret) {
        this.directory = directory;
        this.archive = archive;
        this.keySecret = keySecret;
    }

    /** For a folder that stays where it is. A dataset with a duplicate key is taken in, so that the site can start. */
    List<Part> inPlace(Path folder) throws IOException {
        List<Origin> origins = new ArrayList<>();
        for (Map.Entry<DatasetName, Path> file : SourceFiles.in(folder).entrySet()) {
            origins.add(originOf(file.getKey(), file.getValue(), file.getValue().toString(), SchemaFile.NONE));
        }
        return read(origins);
    }

    /** Reads the archive's copies, so that what is retained is exactly what was imported. */
    List<Part> retaining(Path folder) throws IOException {
        List<Origin> origins = new ArrayList<>();
        for (Map.Entry<DatasetName, Path> file : SourceFiles.in(folder).entrySet()) {
            origins.add(originOf(
                    file.getKey(), file.getValue(), archive.retain(file.getValue()), servedSchema(file.getKey())));
        }
        List<Part> parts = read(origins);
        for (int i = 0; i < parts.size(); i++) {
            if (hasDuplicateKey(parts.get(i))) {
                throw duplicateKey().in(origins.get(i).shownAs());
            }
            if (losesKeys(parts.get(i))) {
                throw new ImportException(
                                "it has no column 'key', unlike the version being served, so its joins would fail. To do without keys, publish it under another name")
                        .in(origins.get(i).shownAs());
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

    /** Imports again whatever is missing or damaged. A part comes back with another table if its source has changed. */
    List<Part> restored(Publication publication) throws IOException {
        List<Part> parts = new ArrayList<>();
        List<Origin> missing = new ArrayList<>();
        for (Part part : publication.parts()) {
            if (directory.find(part.table()).isPresent() && Files.exists(archive.fingerprints(part.table()))) {
                parts.add(part);
            } else if (part.source().isEmpty()) {
                throw new ImportException("it is lost, and has no file to be rebuilt from").in(part.dataset());
            } else {
                missing.add(new Origin(part.dataset(), part.source(), archive.locate(part.source())));
            }
        }
        parts.addAll(read(missing));
        return parts;
    }

    private Origin originOf(DatasetName dataset, Path file, String source, SchemaFile fallback) throws IOException {
        Durable.write(
                archive.schema(source),
                SchemaFile.in(file.getParent(), dataset.name(), fallback).json());
        return new Origin(dataset, source, file);
    }

    /** It holds for the next version too, unless that brings its own. */
    private SchemaFile servedSchema(DatasetName dataset) throws IOException {
        Optional<Part> served = served(dataset);
        if (served.isEmpty()) {
            return SchemaFile.NONE;
        }
        SchemaFile schema = SchemaFile.read(archive.schema(served.get().source()), SchemaFile.NONE);
        List<String> names = footerOf(served.get()).schema().names();
        return schema.columns().isEmpty() ? SchemaFile.keepingOrder(names) : schema;
    }

    private List<Part> read(List<Origin> origins) throws IOException {
        List<ImportProcess.Task> tasks = new ArrayList<>();
        for (Origin origin : origins) {
            tasks.add(new ImportProcess.Task(
                    archive.locate(origin.source()),
                    archive.schema(origin.source()),
                    origin.shownAs(),
                    draftOf(origin.dataset())));
        }
        List<TableId> tables =
                tasks.isEmpty() ? List.of() : ImportProcess.run(tasks, directory.draftFolder(), keySecret);
        List<Part> parts = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            Origin origin = origins.get(i);
            parts.add(install(tasks.get(i).draft(), new Part(origin.dataset(), tables.get(i), origin.source())));
        }
        return parts;
    }

    private Part install(TableDraft draft, Part part) throws IOException {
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

    private TableDraft draftOf(DatasetName dataset) throws IOException {
        return new TableDraft(directory.draftFolder().resolve(dataset.name()));
    }

    /** Made from the archive's list of the table's keys, unless the state disk has it. That list is checked by its digest. */
    TableFile keyHashesOf(TableFile table, Secret siteSecret) throws IOException {
        TableId id = KeyHashes.idFor(table.footer().keys(), siteSecret);
        if (directory.find(id).isEmpty()) {
            TableDraft draft = draftOf(KeyHashes.NAME);
            Path keys = archive.fingerprints(table.footer().id());
            if (!TableWriter.write(new KeyHashes(keys, siteSecret), draft, keySecret)
                    .equals(id)) {
                throw new IOException(keys + " is damaged: delete it, and the table will be imported again");
            }
            directory.install(draft, id);
        }
        return directory.find(id).orElseThrow();
    }
}
