package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.site.store.Publication.Part;

/** Makes a publication's tables into what jobs read, with the hashes of their keys. */
record Snapshots(StoreSettings settings, TableDirectory directory, TableRestorer restorer) {
    private static final int MOST_BEGINNINGS = 64;

    /** For the publication that is to follow the current one of these versions, if they have any. */
    Snapshot of(Publication publication, Versions versions) throws IOException {
        new UnitsRule(settings, directory).settle(publication);
        Map<DatasetName, Table> tables = new HashMap<>();
        Map<KeyDigest, Table> keyHashes = new HashMap<>();
        List<LinkedViews.Range> ranges = new ArrayList<>();
        List<People.Link> stale = new ArrayList<>();
        for (Part part : publication.ownParts()) {
            List<Part> linked = LinkedRange.allOf(publication, part.dataset());
            linked.stream()
                    .map(range -> range.people().link().orElseThrow())
                    .filter(link -> link.isStale() && link.slot() == 0)
                    .forEach(stale::add);
            linked = linked.stream().filter(range -> !range.people().isStale()).toList();
            for (Part range : linked) {
                ranges.add(LinkedViews.Range.of(
                        part, range, mapped(range, part.dataset(), List.of(), publication), settings.siteSecret()));
            }
            if (linked.stream()
                    .anyMatch(range -> range.people().link().orElseThrow().slot() == 0)) {
                continue;
            }
            SegmentedTable segments = directory.table(part.table());
            MappedTable table = mapped(part, part.dataset(), beginningsOf(part, versions), publication);
            tables.put(
                    part.dataset(),
                    BorrowerColumns.areIn(segments.schema())
                            ? NarrowedTable.hidingBorrowers(table, part.people().rowsPerPerson())
                            : table);
            if (!segments.hasDuplicateKey()) {
                keyHashes.put(segments.keys(), new KeyHashes(table, settings.siteSecret()));
            }
        }
        Snapshot unlinked = new Snapshot(publication.version(), tables, keyHashes);
        return ranges.isEmpty() ? unlinked : new LinkedViews(unlinked, ranges, stale).whole();
    }

    private MappedTable mapped(Part part, DatasetName name, List<Table.Earlier> beginnings, Publication publication)
            throws IOException {
        return new MappedTable(
                settings.site(),
                name,
                directory.table(part.table()),
                new UnitsRule(settings, directory).of(part),
                beginnings,
                new BatchRule(settings, directory, restorer).historyOf(part, publication));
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
