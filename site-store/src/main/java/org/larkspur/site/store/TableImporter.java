package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.site.store.Publication.Part;

/** Turns an owner's files, or a program's rows, into tables in the {@link TableDirectory}. No job can see one until a publication names it. */
final class TableImporter {
    private final TableDirectory directory;
    private final VersionArchive archive;
    private final StoreSettings settings;

    private record Origin(DatasetName dataset, Path source, String schema, TableDraft draft) {}

    TableImporter(TableDirectory directory, VersionArchive archive, StoreSettings settings) {
        this.directory = directory;
        this.archive = archive;
        this.settings = settings;
    }

    UnitsRule units() {
        return new UnitsRule(settings, directory);
    }

    /**
     * A dataset with a duplicate key is taken in, so that the site can start. An append checks the keys itself.
     *
     * @param lost the datasets that the site served before it lost its store. Their kinds are not asked for again
     */
    List<Part> first(Path folder, Set<String> lost) throws IOException {
        return read(originsIn(folder), false, lost);
    }

    /** A publication that may drop rows may be an erasure, so it keeps only the rare values that its own rows have. */
    List<Part> next(Path folder, DroppedRows drops) throws IOException {
        List<Origin> origins = originsIn(folder);
        List<Part> parts = read(origins, drops == DroppedRows.ALLOW, Set.of());
        for (int i = 0; i < parts.size(); i++) {
            if (hasDuplicateKey(parts.get(i))) {
                throw duplicateKey().in(origins.get(i).source());
            }
            if (losesKeys(parts.get(i))) {
                throw new ImportException(
                                "it has no column 'key', unlike the version being served, so its joins would fail. If the key is a pandas index, write it with index=True. To do without keys, publish it under another name")
                        .in(origins.get(i).source());
            }
        }
        return parts;
    }

    List<Part> fromMemory(Map<DatasetName, RowSource> datasets) throws IOException {
        List<Part> parts = new ArrayList<>();
        for (Map.Entry<DatasetName, RowSource> dataset : datasets.entrySet()) {
            TableDraft draft = directory.newDraft();
            try {
                TableId table = TableWriter.write(dataset.getValue(), draft, settings.keyDigestSecret());
                install(draft, table, SegmentList.EMPTY);
                parts.add(new Part(dataset.getKey(), table, "", Map.of()));
                if (hasDuplicateKey(parts.getLast())) {
                    throw duplicateKey();
                }
            } catch (ImportException e) {
                throw e.in(dataset.getKey());
            }
        }
        return parts;
    }

    /** Installs the part's table, if the folder has a file that gives it to the bit, or else those of the wanted segments that it gives. */
    void salvage(Path folder, Part part, SegmentList wanted) throws IOException {
        Optional<Path> file = SourceFiles.find(folder, part.dataset());
        if (file.isPresent()) {
            SchemaFile recorded = SchemaFile.read(archive.schema(part.schema()), SchemaFile.NONE);
            Origin origin = originOf(part.dataset(), file.get(), recorded);
            TableId table =
                    draft(List.of(taskOf(origin, false)), true).getFirst().table();
            if (table.equals(part.table())) {
                install(origin.draft(), table, SegmentList.EMPTY);
            } else {
                List<Segment> given = origin.draft().listOf(table).segments();
                install(
                        origin.draft(),
                        given.stream().filter(wanted.segments()::contains).toList());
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
        return new Origin(dataset, source, archive.keepSchema(schema.json()), directory.newDraft());
    }

    /** It holds for the next version too, unless that brings its own. */
    private SchemaFile servedSchema(DatasetName dataset) throws IOException {
        Optional<Part> served = served(dataset);
        if (served.isEmpty()) {
            return SchemaFile.NONE;
        }
        return SchemaFile.read(archive.schema(served.get().schema()), SchemaFile.NONE)
                .keepingOrder(
                        BorrowerColumns.without(tableOf(served.get()).schema()).names());
    }

    private List<Part> read(List<Origin> origins, boolean forgetsAbsent, Set<String> lost) throws IOException {
        units().requireStated();
        List<ImportProcess.Written> tables = draft(
                origins.stream()
                        .map(origin -> taskOf(
                                origin,
                                !settings.trial()
                                        && !lost.contains(origin.dataset().name())))
                        .toList(),
                false);
        List<Part> parts = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            Origin origin = origins.get(i);
            ImportProcess.Written written = tables.get(i);
            install(origin.draft(), written.table(), SegmentList.EMPTY);
            String schema = origin.schema();
            if (written.keepsDecimalComma() || forgetsAbsent) {
                SchemaFile kept = SchemaFile.read(archive.schema(schema), SchemaFile.NONE);
                kept = written.keepsDecimalComma() ? kept.withDecimalComma() : kept;
                kept = forgetsAbsent ? kept.withoutRare(written.absentRareValues()) : kept;
                schema = archive.keepSchema(kept.json());
            }
            parts.add(new Part(origin.dataset(), written.table(), schema, written.currencies()));
        }
        return parts;
    }

    private List<ImportProcess.Written> draft(List<ImportProcess.Task> tasks, boolean rebuilds) throws IOException {
        return ImportProcess.run(tasks, directory.draftFolder(), settings, rebuilds);
    }

    private ImportProcess.Task taskOf(Origin origin, boolean needsKinds) {
        return new ImportProcess.Task(
                origin.source(),
                archive.schema(origin.schema()),
                origin.draft(),
                isLinked(origin.dataset()),
                needsKinds
                        ? Optional.of(
                                served(origin.dataset()).map(units()::numbersIn).orElse(Set.of()))
                        : Optional.empty());
    }

    /** A dataset that has been linked stays so, since its own rows could be subtracted from the linked ones. */
    private boolean isLinked(DatasetName dataset) {
        return settings.isLinked().test(dataset)
                || archive.publications().stream()
                        .anyMatch(
                                version -> !LinkedRange.allOf(version, dataset).isEmpty());
    }

    /** @param shared the table's segments that are in place already, and not in the draft */
    void install(TableDraft draft, TableId table, SegmentList shared) throws IOException {
        SegmentList list = draft.listOf(table);
        install(draft, list.without(shared));
        archive.keep(list);
        directory.keep(list);
        draft.delete();
    }

    /** Moves the segments to the state disk and their fingerprints to the archive, unless those have them. */
    void install(TableDraft draft, List<Segment> segments) throws IOException {
        InParallel.each(Set.copyOf(segments), segment -> {
            archive.keepFingerprints(segment, draft.fingerprints(segment.id()));
            directory.install(draft, segment.id());
        });
        archive.sync();
    }

    private boolean hasDuplicateKey(Part part) {
        return tableOf(part).hasDuplicateKey();
    }

    private boolean losesKeys(Part part) {
        return tableOf(part).rows() > 0
                && !tableOf(part).hasKeys()
                && served(part.dataset())
                        .map(this::tableOf)
                        .filter(before -> before.rows() > 0 && before.hasKeys())
                        .isPresent();
    }

    private Optional<Part> served(DatasetName dataset) {
        return archive.stored().flatMap(latest -> latest.part(dataset));
    }

    private SegmentedTable tableOf(Part part) {
        return directory.table(part.table());
    }

    private static ImportException duplicateKey() {
        return new ImportException(
                "column 'key' has a duplicate: two rows have the same key (KEY_MISMATCH). A dataset that is never joined or appended to may leave the column out");
    }
}
