package org.larkspur.site.store;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Publication.Part;

/** Makes a publication's tables into what jobs read, with the hashes of their keys. */
record Snapshots(StoreSettings settings, TableDirectory directory, TableRestorer restorer) {
    private static final int MOST_BEGINNINGS = 64;

    /** For the publication that is to follow the current one of these versions, if they have any. */
    Snapshot of(Publication publication, Versions versions) throws IOException {
        Map<DatasetName, Table> tables = new HashMap<>();
        Map<KeyDigest, Table> keyHashes = new HashMap<>();
        for (Part part : publication.parts()) {
            SegmentedTable segments = directory.table(part.table());
            MappedTable table = new MappedTable(
                    settings.site(),
                    part.dataset(),
                    segments,
                    new UnitsRule(settings, directory).of(part),
                    beginningsOf(part, versions),
                    new BatchRule(settings, directory, restorer).historyOf(part, publication));
            tables.put(part.dataset(), table);
            if (!segments.hasDuplicateKey()) {
                keyHashes.put(segments.keys(), new KeyHashes(table, settings.siteSecret()));
            }
        }
        return new Snapshot(publication.version(), tables, keyHashes);
    }

    private List<Table.Earlier> beginningsOf(Part part, Versions versions) throws IOException {
        Optional<Part> served =
                versions.publications().reversed().stream().findFirst().flatMap(last -> last.part(part.dataset()));
        if (served.isEmpty()
                || !directory
                        .table(part.table())
                        .beginsWith(directory.table(served.get().table()))) {
            return List.of();
        }
        Table before = versions.current().tables().get(part.dataset());
        return Stream.concat(
                        Stream.of(new Table.Earlier(versions.current().version(), before.rows())),
                        before.beginnings().stream())
                .distinct()
                .limit(MOST_BEGINNINGS)
                .toList();
    }
}
