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
import org.larkspur.site.source.ImportRules;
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

    /** A dataset with a duplicate key is taken in, so that the site can start. */
    List<Part> first(Path folder) throws IOException {
        return read(retain(folder));
    }

    List<Part> retaining(Path folder) throws IOException {
        List<Origin> origins = retain(folder);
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

    /**
     * The publication's own tables, of which those that are missing or damaged are imported again.
     *
     * @param spares a folder whose files are tried where the recorded ones do not give those tables
     * @throws ImportException if nothing gives one of them
     */
    List<Part> restored(Publication publication, Optional<Path> spares) throws IOException {
        List<Part> parts = new ArrayList<>(publication.parts());
        List<Part> lost = parts.stream().filter(part -> !isWhole(part)).toList();
        if (lost.size() > 1) {
            try {
                reimport(lost);
            } catch (ImportException _) {
                // One process for all is the quick way. What it has left is tried again, and reported, below.
            }
        }
        for (Part part : lost) {
            try {
                if (!isWhole(part)) {
                    reimport(List.of(part));
                }
            } catch (ImportException e) {
                Optional<Part> spare = spares.isPresent() ? fromSpare(part, spares.get()) : Optional.empty();
                parts.set(parts.indexOf(part), spare.orElseThrow(() -> e.in("dataset '" + part.dataset() + "'")));
            }
        }
        return parts;
    }

    private boolean isWhole(Part part) {
        return directory.find(part.table()).isPresent() && Files.exists(archive.fingerprints(part.table()));
    }

    private void reimport(List<Part> parts) throws IOException {
        try {
            reimport(parts, ImportRules.CURRENT);
        } catch (ImportException failure) {
            try {
                reimport(parts, ImportRules.EARLIER);
            } catch (ImportException _) {
                throw failure;
            }
        }
    }

    private void reimport(List<Part> parts, ImportRules rules) throws IOException {
        if (parts.stream().anyMatch(part -> part.source().isEmpty())) {
            throw new ImportException("it is lost, and has no file to be rebuilt from");
        }
        List<Origin> origins = parts.stream()
                .map(part -> new Origin(part.dataset(), part.source(), archive.locate(part.source())))
                .toList();
        List<TableId> tables = draft(origins, rules);
        for (int i = 0; i < parts.size(); i++) {
            if (!tables.get(i).equals(parts.get(i).table())) {
                throw new ImportException("it no longer gives the rows that were published")
                        .in(origins.get(i).shownAs());
            }
            install(draftOf(parts.get(i).dataset()), parts.get(i));
        }
    }

    /** Empty unless the folder has a file that gives this very table. */
    private Optional<Part> fromSpare(Part part, Path folder) throws IOException {
        Optional<Path> file = SourceFiles.find(folder, part.dataset());
        if (file.isEmpty()) {
            return Optional.empty();
        }
        Part spare = new Part(part.dataset(), part.table(), archive.retain(file.get()));
        try {
            originOf(part.dataset(), file.get(), spare.source(), recordedSchema(part));
            reimport(List.of(spare));
            return Optional.of(spare);
        } catch (ImportException _) {
            return Optional.empty();
        } finally {
            if (!isWhole(spare)) {
                archive.release(spare.source());
            }
        }
    }

    /** If it is damaged, a schema beside the spare file will do. */
    private SchemaFile recordedSchema(Part part) throws IOException {
        try {
            return SchemaFile.read(archive.schema(part.source()), SchemaFile.NONE);
        } catch (ImportException _) {
            return SchemaFile.NONE;
        }
    }

    /** Imports read the archive's copies, so that what is retained is exactly what was imported. */
    private List<Origin> retain(Path folder) throws IOException {
        List<Origin> origins = new ArrayList<>();
        for (Map.Entry<DatasetName, Path> file : SourceFiles.in(folder).entrySet()) {
            origins.add(originOf(
                    file.getKey(), file.getValue(), archive.retain(file.getValue()), servedSchema(file.getKey())));
        }
        return origins;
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
        return SchemaFile.read(archive.schema(served.get().source()), SchemaFile.NONE)
                .keepingOrder(footerOf(served.get()).schema().names());
    }

    private List<Part> read(List<Origin> origins) throws IOException {
        List<TableId> tables = draft(origins, ImportRules.CURRENT);
        List<Part> parts = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            Origin origin = origins.get(i);
            parts.add(install(draftOf(origin.dataset()), new Part(origin.dataset(), tables.get(i), origin.source())));
        }
        return parts;
    }

    private List<TableId> draft(List<Origin> origins, ImportRules rules) throws IOException {
        List<ImportProcess.Task> tasks = new ArrayList<>();
        for (Origin origin : origins) {
            tasks.add(new ImportProcess.Task(
                    archive.locate(origin.source()),
                    archive.schema(origin.source()),
                    origin.shownAs(),
                    draftOf(origin.dataset())));
        }
        return ImportProcess.run(tasks, rules, directory.draftFolder(), keySecret);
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
