package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.site.store.Covers.Copies;
import org.larkspur.site.store.Covers.Cover;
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
        Map<String, Changes> changes =
                new HashMap<>(Map.of(Changes.WHOLE, changesOf(part, Changes.WHOLE, publication)));
        for (String view : part.covers().views().keySet()) {
            changes.put(view, changesOf(part, view, publication));
        }
        return new MappedTable(
                settings.site(),
                name,
                directory.table(part.table()),
                new UnitsRule(settings, directory).of(part),
                beginnings,
                changes);
    }

    private Changes changesOf(Part part, String view, Publication publication) throws IOException {
        Cover own = part.coverOf(view);
        RowHistory history = own.history().isEmpty()
                ? new UnrecordedBatches(settings, directory, restorer).historyOf(part, publication)
                : RowHistory.parse(own.history());
        Map<Copies, Snapshot> copies = new EnumMap<>(Copies.class);
        StringBuilder name =
                new StringBuilder(history.text() + " " + own.lack().isEmpty() + own.matured() + own.untouched());
        List<Changes> comparisons = new ArrayList<>();
        for (String comparison : part.covers().comparisonsOf(view)) {
            comparisons.add(changesOf(part, comparison, publication));
        }
        if (!comparisons.isEmpty() || !own.cuts().equals(ServedCuts.NONE)) {
            name.append(" " + own.cuts() + comparisons);
        }
        for (Copies kind : Copies.values()) {
            Optional<KeyDigest> keys = copiesOf(part, view, kind).map(SegmentedTable::keys);
            Map<DatasetName, Table> tables = new HashMap<>();
            Map<KeyDigest, Table> keyHashes = new HashMap<>();
            for (Part other : publication.beside(part, directory)) {
                Optional<SegmentedTable> rows =
                        copiesOf(other, view, kind).filter(some -> keys.equals(Optional.of(some.keys())));
                if (rows.isPresent()) {
                    MappedTable table = new MappedTable(
                            settings.site(), other.dataset(), rows.get(), Map.of(), List.of(), Map.of());
                    tables.put(other.dataset(), table);
                    keyHashes.put(rows.get().keys(), new KeyHashes(table, settings.siteSecret()));
                    name.append(" " + kind + rows.get().list().id());
                }
            }
            keys.ifPresent(_ -> copies.put(kind, new Snapshot(publication.version(), tables, keyHashes)));
        }
        List<Changes.Span> untouched =
                own.untouched().stream().map(Changes.Span::parse).toList();
        Optional<Changes.OfFlags> later = own.matured().values().stream()
                .findAny()
                .map(rows -> new Changes.OfFlags(
                        own.matured().keySet(),
                        rows,
                        new Changes(
                                Sha256.hex("later " + name),
                                true,
                                RowHistory.ofRewrite(List.of())
                                        .withBatchesFrom(history.batches().stream()
                                                .filter(row -> row >= rows)
                                                .toList()),
                                Optional.empty(),
                                matured(copies.get(Copies.LATER_BEFORE), copies.get(Copies.LATER_AFTER)),
                                untouched,
                                Optional.empty(),
                                ServedCuts.NONE,
                                List.of())));
        return new Changes(
                Sha256.hex(name.toString()),
                own.lack().isEmpty(),
                history,
                Optional.ofNullable(copies.get(Copies.LEFT)),
                matured(copies.get(Copies.BEFORE), copies.get(Copies.AFTER)),
                untouched,
                later,
                own.cuts(),
                comparisons);
    }

    private static Optional<Changes.Matured> matured(Snapshot before, Snapshot after) {
        return before == null || after == null ? Optional.empty() : Optional.of(new Changes.Matured(before, after));
    }

    private Optional<SegmentedTable> copiesOf(Part part, String view, Copies kind) {
        return part.coverOf(view).table(kind).flatMap(table -> SideTables.find(table, directory));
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
