package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.id.DatasetName;

/**
 * A dataset before and after a publication.
 *
 * @param before empty for a new dataset
 * @param rows without keys, a row that changed counts as dropped and added
 */
record DatasetChange(
        DatasetName dataset, Optional<SegmentedTable> before, SegmentedTable after, Fingerprints.Changes rows) {
    static List<DatasetChange> between(
            Optional<Publication> last, Publication next, TableDirectory directory, TableRestorer restorer)
            throws IOException {
        List<DatasetChange> changes = new ArrayList<>();
        for (Publication.Part part : next.ownParts()) {
            SegmentedTable after = directory.table(part.table());
            Optional<SegmentedTable> before =
                    last.flatMap(version -> version.part(part.dataset())).map(old -> directory.table(old.table()));
            changes.add(new DatasetChange(
                    part.dataset(),
                    before,
                    after,
                    before.isEmpty()
                            ? new Fingerprints.Changes(0, after.rows(), 0)
                            : new RowCounts(directory, restorer).between(before.get(), after, part.dataset())));
        }
        return changes;
    }

    boolean keepsItsTable() {
        return before.filter(old -> old.list().equals(after.list())).isPresent();
    }

    /** What would vanish, if anything. */
    Optional<String> loss() {
        if (rows.dropped() == 0 && columns(this::losesValues).isEmpty()) {
            return Optional.empty();
        }
        List<String> facts = new ArrayList<>(List.of(counts()));
        if (rows.dropped() > 0 && !before.orElseThrow().hasKeys()) {
            facts.add("without a column 'key', a row that changed counts as dropped");
        }
        facts.addAll(columns(this::losesValues));
        return Optional.of("'%s' (%s)".formatted(dataset, String.join("; ", facts)));
    }

    static boolean isOverATenth(long dropped, long rows) {
        return 10 * dropped > rows;
    }

    /** Such as "2,000 rows before, 2,300 now: 100 dropped, 400 added, 25 changed". */
    String counts() {
        String totals = String.format(Locale.ROOT, "%,d rows before, %,d now", rowsBefore(), after.rows());
        return keepsItsTable()
                ? totals
                : totals
                        + String.format(
                                Locale.ROOT,
                                ": %,d dropped, %,d added, %,d changed",
                                rows.dropped(),
                                rows.added(),
                                rows.altered());
    }

    /** A line for each column that is gone, or has lost its value in a further tenth of the rows, which a fit may then skip. */
    List<String> lostColumns() {
        return columns(gaps -> losesValues(gaps) || hasMoreGaps(gaps));
    }

    /** The rows in which a column is missing or infinite. */
    private record Gaps(long before, long after) {}

    /** A line for each column that is gone, or whose gaps are wanted. */
    private List<String> columns(Predicate<Gaps> wanted) {
        Map<String, Long> remaining = gapsByColumn(after);
        List<String> lines = new ArrayList<>();
        before.map(DatasetChange::gapsByColumn).orElse(Map.of()).forEach((name, was) -> {
            Long now = remaining.get(name);
            if (now == null) {
                lines.add("column '%s' is gone".formatted(name));
            } else if (wanted.test(new Gaps(was, now))) {
                lines.add(String.format(
                        Locale.ROOT, "column '%s' is missing or infinite in %,d rows, and was in %,d", name, now, was));
            }
        });
        return lines;
    }

    /** New rows with gaps take no value away. */
    private boolean losesValues(Gaps gaps) {
        long values = after.rows() - gaps.after();
        return values < rowsBefore() - gaps.before() && (values == 0 || hasMoreGaps(gaps));
    }

    private boolean hasMoreGaps(Gaps gaps) {
        return gaps.after() / (double) after.rows() > gaps.before() / (double) rowsBefore() + 0.1;
    }

    private static Map<String, Long> gapsByColumn(SegmentedTable table) {
        List<String> names = table.schema().names();
        Map<String, Long> gaps = new LinkedHashMap<>();
        for (int column = 0; column < names.size(); column++) {
            gaps.put(names.get(column), table.statistics(column).nonFinite());
        }
        return gaps;
    }

    private long rowsBefore() {
        return before.map(SegmentedTable::rows).orElse(0L);
    }
}
