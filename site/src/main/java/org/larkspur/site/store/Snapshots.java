package org.larkspur.site.store;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Publication.Part;

/** Makes a publication's tables into what jobs read, with the hashes of their keys. */
record Snapshots(StoreSettings settings, TableDirectory directory) {
    private static final int MOST_BEGINNINGS = 64;

    /** For the publication that is to follow the current one of these versions, if they have any. */
    Snapshot of(Publication publication, Versions versions) throws IOException {
        Map<DatasetName, Table> tables = new HashMap<>();
        for (Part part : publication.parts()) {
            tables.put(
                    part.dataset(),
                    new MappedTable(
                            settings.site(),
                            part.dataset(),
                            directory.table(part.table()),
                            part.currencies(),
                            beginningsOf(part, versions)));
        }
        Map<KeyDigest, Table> keyHashes = new HashMap<>();
        for (SegmentedTable table : oneForEachSetOfKeys(publication)) {
            keyHashes.put(
                    table.keys(),
                    new MappedTable(
                            settings.site(),
                            KeyHashes.NAME,
                            KeyHashes.of(table, directory, settings),
                            Map.of(),
                            List.of()));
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

    /** The segments of key hashes that these publications' snapshots read. */
    Set<SegmentId> keyHashesOf(List<Publication> publications) throws IOException {
        Set<KeyDigest> keys = new HashSet<>();
        for (Publication publication : publications) {
            oneForEachSetOfKeys(publication)
                    .forEach(table ->
                            table.files().forEach(file -> keys.add(file.footer().keys())));
        }
        Set<SegmentId> segments = new HashSet<>();
        for (KeyDigest ofSegment : keys) {
            segments.add(KeyHashes.idFor(ofSegment, settings.siteSecret()));
        }
        return segments;
    }

    /** Of the tables that have the same keys, the one with the fewest segments. */
    private Collection<SegmentedTable> oneForEachSetOfKeys(Publication publication) {
        return publication.parts().stream()
                .map(part -> directory.table(part.table()))
                .filter(table -> !table.hasDuplicateKey())
                .collect(Collectors.toMap(
                        SegmentedTable::keys,
                        table -> table,
                        (one, other) -> other.files().size() < one.files().size() ? other : one))
                .values();
    }
}
