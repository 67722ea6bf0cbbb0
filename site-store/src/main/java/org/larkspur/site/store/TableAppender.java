package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;

/**
 * Adds rows to a served table. The segments before the first new key are shared, and the rest are written again with the new rows
 * among them. The result is the very table that publishing all the rows at once would give.
 */
record TableAppender(
        TableDirectory directory,
        VersionArchive archive,
        TableImporter importer,
        TableRestorer restorer,
        Secret keySecret) {
    private static final String WHOLE = "publish the whole dataset, without " + SiteStore.APPEND_FLAG;

    /** Before any file is read. */
    void requireAppendable(Map<DatasetName, Path> files, Publication served) throws ImportException {
        for (Map.Entry<DatasetName, Path> file : files.entrySet()) {
            if (served.part(file.getKey()).isEmpty()) {
                throw new ImportException(
                                "the site has no dataset '%s' to add rows to. It has %s. Name the file after one of them, or %s"
                                        .formatted(
                                                file.getKey(),
                                                served.ownParts().stream()
                                                        .map(Part::dataset)
                                                        .toList(),
                                                WHOLE))
                        .in(file.getValue());
            } else if (!directory
                    .table(served.part(file.getKey()).orElseThrow().table())
                    .hasKeys()) {
                throw new ImportException(
                                "'%s' has no column 'key', without which nothing shows whether a row is there already. So %s. To append next time, give its rows keys"
                                        .formatted(file.getKey(), WHOLE))
                        .in(file.getValue());
            }
        }
    }

    /** @return for each of the tables that were read, its dataset's table with those rows */
    List<Part> append(Map<DatasetName, Path> files, List<Part> read, Publication served) throws IOException {
        List<Addition> additions = new ArrayList<>();
        for (Part added : read) {
            try {
                additions.add(checked(served.part(added.dataset()).orElseThrow(), added));
            } catch (ImportException e) {
                throw e.in(files.get(added.dataset()));
            }
        }
        List<Part> parts = new ArrayList<>();
        for (Addition addition : additions) {
            parts.add(addition.seen() ? addition.served() : append(addition));
        }
        return parts;
    }

    /** @param seen whether the dataset has had these very rows added before */
    private record Addition(Part served, Part added, SegmentedTable old, SegmentedTable fresh, boolean seen) {}

    private Addition checked(Part served, Part added) throws IOException {
        SegmentedTable old = directory.table(served.table());
        SegmentedTable fresh = directory.table(added.table());
        requireKeys(old, fresh);
        requireColumnsAlike(old.schema(), fresh.schema());
        return new Addition(
                served,
                new Part(
                        added.dataset(),
                        added.table(),
                        added.schema(),
                        importer.units().afterAppend(served, added, WHOLE)),
                old,
                fresh,
                holdsAlready(old, fresh, served.dataset()));
    }

    private Part append(Addition addition) throws IOException {
        SegmentedTable old = addition.old();
        SegmentedTable fresh = addition.fresh();
        List<Segment> segments = old.list().segments();
        long firstKey = fresh.list().segments().getFirst().firstKey();
        int kept = (int) segments.stream()
                .limit(segments.size() - 1L)
                .takeWhile(segment -> segment.lastKey() < firstKey)
                .count();
        MergedRows rest = new MergedRows(
                new StoredRows(old.files().subList(kept, segments.size())), new StoredRows(fresh.files()));
        TableDraft draft = directory.newDraft();
        SegmentList shared = new SegmentList(segments.subList(0, kept));
        TableId table = MergeProcess.extend(shared, rest, draft, keySecret);
        importer.install(draft, table, shared);
        Part added = addition.added();
        return new Part(added.dataset(), table, added.schema(), added.currencies());
    }

    private static void requireKeys(SegmentedTable old, SegmentedTable fresh) throws ImportException {
        if (!fresh.hasKeys()) {
            throw new ImportException(
                    "it has no column 'key', unlike the dataset that it is to be added to. If the key is a pandas index, write it with index=True");
        } else if (fresh.hasDuplicateKey()) {
            throw new ImportException(
                    "column 'key' has a duplicate: two of the new rows have the same key (KEY_MISMATCH)");
        } else if (old.hasDuplicateKey()) {
            throw new ImportException(
                    "two rows that are served already have the same key (KEY_MISMATCH). Correct them, and " + WHOLE);
        }
    }

    private static void requireColumnsAlike(Schema old, Schema fresh) throws ImportException {
        if (!old.equals(fresh)) {
            throw new ImportException(
                    "its columns are not those of the dataset that it is to be added to: %s. To change columns or levels, %s"
                            .formatted(difference(old, fresh), WHOLE));
        }
    }

    private static String difference(Schema old, Schema fresh) {
        return firstAbsent(old, fresh)
                .map("'%s' is missing"::formatted)
                .or(() -> firstAbsent(fresh, old).map("'%s' is new"::formatted))
                .orElseGet(() -> old.differenceFrom(fresh));
    }

    private static Optional<String> firstAbsent(Schema of, Schema among) {
        return of.names().stream()
                .filter(Predicate.not(among.names()::contains))
                .findFirst();
    }

    /**
     * Whether every new row is there with the same cells, as when an append is repeated.
     *
     * @throws ImportException if not, and yet some key is taken
     */
    private boolean holdsAlready(SegmentedTable old, SegmentedTable fresh, DatasetName dataset) throws IOException {
        List<Segment> added = fresh.list().segments();
        List<Path> near = restorer.fingerprintsOf(
                old.list().segments().stream()
                        .filter(segment -> segment.lastKey() >= added.getFirst().firstKey()
                                && segment.firstKey() <= added.getLast().lastKey())
                        .toList(),
                dataset);
        Fingerprints.Changes changes = Fingerprints.changes(near, restorer.fingerprintsOf(added, dataset));
        long taken = fresh.rows() - changes.added();
        if (taken > 0 && changes.added() + changes.altered() > 0) {
            throw new ImportException(String.format(
                    Locale.ROOT,
                    "%,d of its %,d rows have a key that '%s' has already, %,d of them with other values. An append adds only rows with new keys: leave those rows out or, to change them, %s",
                    taken,
                    fresh.rows(),
                    dataset,
                    changes.altered(),
                    WHOLE));
        }
        return taken > 0;
    }
}
