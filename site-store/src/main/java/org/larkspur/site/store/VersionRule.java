package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.Rules;
import org.larkspur.ingest.ImportException;

/**
 * Rule 7: a dataset's new table differs from each of its earlier ones in no rows, or in enough. Otherwise the same
 * aggregate, taken before and after, would give those few rows away. New keys or other columns change every row, yet
 * hide nothing from such an aggregate, so they are looked through.
 */
final class VersionRule {
    private final VersionArchive archive;
    private final TableDirectory directory;
    private final TableRestorer restorer;
    private final RememberedTables remembered;
    private final ToIntFunction<Publication.Part> thresholds;

    /** For each earlier table that cannot be compared and has no waiver, a file that is lost. */
    private final SequencedMap<Publication.Part, Path> unwaived = new LinkedHashMap<>();

    VersionRule(
            VersionArchive archive,
            TableDirectory directory,
            TableRestorer restorer,
            StoreSettings settings,
            LendersTerms terms) {
        this.archive = archive;
        this.directory = directory;
        this.restorer = restorer;
        this.remembered = new RememberedTables(settings, archive);
        this.thresholds = part -> terms.thresholdOf(part, settings);
    }

    /** An erasure is never held back. */
    Optional<String> objectionTo(Publication last, Publication next, Erasure erasure) throws IOException {
        Set<Publication.Part> earlier = new LinkedHashSet<>(last.parts());
        earlier.addAll(archive.history());
        earlier.removeIf(erasure::reaches);
        for (Publication.Part before : earlier) {
            Optional<TableId> served = last.part(before.dataset()).map(Publication.Part::table);
            TableId after =
                    next.part(before.dataset()).map(Publication.Part::table).orElse(before.table());
            if (!served.equals(Optional.of(after)) && !after.equals(before.table())) {
                try {
                    compare(before, directory.table(after));
                } catch (FewChanges few) {
                    return Optional.of(
                            "dataset '%s' differs from an earlier version in %s; it must differ in none, or in at least %d"
                                    .formatted(before.dataset(), few.getMessage(), thresholds.applyAsInt(before)));
                }
            }
        }
        requireWaivers();
        return Optional.empty();
    }

    /** Among the tables that an erasure reaches, those that are too close to one before the last. A lost one is passed over. */
    List<Publication.Part> nearCopiesIn(Publication last, Publication next, Erasure erasure) throws IOException {
        List<Publication.Part> near = new ArrayList<>();
        for (Publication.Part before :
                archive.history().stream().filter(erasure::reaches).toList()) {
            Optional<TableId> served = last.part(before.dataset()).map(Publication.Part::table);
            Optional<Publication.Part> after = next.part(before.dataset());
            if (after.isPresent()
                    && Stream.of(Optional.of(before.table()), served, after.map(Publication.Part::table))
                                    .distinct()
                                    .count()
                            == 3) {
                try {
                    compare(before, directory.table(after.get().table()));
                } catch (FewChanges _) {
                    near.add(after.get());
                }
            }
        }
        return near;
    }

    /** The segments that both tables have are not read. */
    private void compare(Publication.Part before, SegmentedTable after) throws IOException, FewChanges {
        remembered.mendList(before.table());
        Optional<SegmentList> old = restorer.listOf(before.table());
        List<Segment> replaced = old.orElse(SegmentList.EMPTY).without(after.list());
        Optional<Path> lost = old.isEmpty() ? Optional.of(archive.list(before.table())) : firstLost(replaced);
        if (lost.isPresent()) {
            if (!Files.exists(archive.waiver(before.table()))) {
                unwaived.put(before, lost.get());
            }
            return;
        }
        List<Path> fresh = restorer.fingerprintsOf(after.list().without(old.get()), before.dataset());
        Rules rules = new Rules(thresholds.applyAsInt(before));
        compare(archive.fingerprints(replaced), fresh, after, "", rules);
        // This needs the earlier table's cells, so it reaches back only as far as those are kept.
        Optional<SegmentedTable> cells = directory.find(old.get());
        if (cells.isPresent() && !cells.get().schema().equals(after.schema())) {
            compareCommonColumns(cells.get(), after, rules);
        }
    }

    private Optional<Path> firstLost(List<Segment> segments) throws IOException {
        for (Segment segment : segments) {
            if (!restorer.hasFingerprints(segment) && !remembered.mendFingerprints(segment)) {
                return Optional.of(archive.fingerprints(segment.id()));
            }
        }
        return Optional.empty();
    }

    /** Damaged fingerprints would let a small change through. Only the owner can decide to do without them. */
    private void requireWaivers() throws ImportException {
        if (!unwaived.isEmpty()) {
            throw new ImportException(
                    "%s is lost or damaged, so dataset '%s' cannot be compared with one of its earlier versions. Restore it from a backup. To publish without %s %s"
                            .formatted(
                                    unwaived.firstEntry().getValue(),
                                    unwaived.firstEntry().getKey().dataset(),
                                    unwaived.size() == 1
                                            ? "that comparison, make an empty file"
                                            : "any of the comparisons that cannot be made, run: touch",
                                    unwaived.keySet().stream()
                                            .map(part ->
                                                    archive.waiver(part.table()).toString())
                                            .distinct()
                                            .collect(Collectors.joining(" "))));
        }
    }

    private void compare(List<Path> before, List<Path> after, SegmentedTable table, String where, Rules rules)
            throws IOException, FewChanges {
        long rows = Fingerprints.changes(before, after).rows();
        requireEnough(rows, where, rules);
        boolean keyed = table.hasKeys();
        if (!keyed || 2 * rows > table.rows()) {
            requireEnough(
                    Fingerprints.differingButForKeys(before, after, keyed).orElse(0), where + ", keys aside", rules);
        }
    }

    private void compareCommonColumns(SegmentedTable old, SegmentedTable fresh, Rules rules)
            throws IOException, FewChanges {
        Schema was = old.schema();
        Schema now = fresh.schema();
        List<String> unchanged = now.columns().stream()
                .filter(was.columns()::contains)
                .map(Column::name)
                .toList();
        // A new level changes the codes of the others. A renamed one must not hide a change in the other columns.
        List<String> namedAlike =
                now.names().stream().filter(was.names()::contains).toList();
        for (List<String> common : new LinkedHashSet<>(List.of(unchanged, namedAlike))) {
            if (!common.isEmpty()) {
                RowCounts rows = new RowCounts(directory, restorer);
                compare(
                        rows.narrowed(old, common),
                        rows.narrowed(fresh, common),
                        fresh,
                        " of the columns that both have",
                        rules);
            }
        }
    }

    private static void requireEnough(long rows, String where, Rules rules) throws FewChanges {
        if (!rules.allowsChange(rows)) {
            throw new FewChanges(rows + " rows" + where);
        }
    }

    private static final class FewChanges extends Exception {
        FewChanges(String where) {
            super(where);
        }
    }
}
