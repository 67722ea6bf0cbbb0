package org.larkspur.site.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;

/**
 * Rule 7 between datasets, at a site that needs approvals. If {@code loans_clean} is {@code loans} without one borrower, their two
 * totals of {@code income} give that borrower's. So columns of one name are compared by their values, whatever their keys and order.
 */
record CopyRule(StoreSettings settings, TableDirectory directory) {
    private static final int COUNTERS = 1 << 22;
    private static final int MOST_BUCKETS = 1 << 20;

    /** Unrelated columns differ in about one row for every two values that they take, so flags can nearly agree by chance. */
    private static final int VALUES_FOR_A_DIFFERENCE = 8;

    /** @param values about how many different ones the column has */
    private record Difference(long rows, long values) {
        boolean isFew(int threshold) {
            return rows > 0 && rows < threshold && VALUES_FOR_A_DIFFERENCE * rows < values;
        }
    }

    void check(Optional<Publication> last, Publication next) throws IOException {
        if (!settings.needsApprovals().getAsBoolean()) {
            return;
        }
        Set<Part> others = new LinkedHashSet<>(last.map(Publication::ownParts).orElse(List.of()));
        for (Part part : next.ownParts()) {
            if (last.flatMap(served -> served.part(part.dataset()))
                    .filter(served -> served.table().equals(part.table()))
                    .isEmpty()) {
                for (Part other : others) {
                    if (!other.dataset().equals(part.dataset())) {
                        compare(part, other, last.flatMap(before -> twinOf(other, part.dataset(), before, next)));
                    }
                }
                others.add(part);
            }
        }
    }

    /**
     * The dataset's own table of before, if the other is an old table of the same book and is replaced too. Where those two agree,
     * the rule between versions judges the change, and lets it wait.
     */
    private Optional<Part> twinOf(Part other, DatasetName dataset, Publication before, Publication next) {
        boolean replaced = before.ownParts().contains(other)
                && next.part(other.dataset())
                        .filter(now -> !now.table().equals(other.table())
                                && haveSameKeys(now, next.part(dataset).orElseThrow()))
                        .isPresent();
        return before.part(dataset).filter(own -> replaced && haveSameKeys(own, other));
    }

    private boolean haveSameKeys(Part one, Part other) {
        return directory.table(one.table()).hasKeys()
                && directory
                        .table(one.table())
                        .keys()
                        .equals(directory.table(other.table()).keys());
    }

    private void compare(Part part, Part other, Optional<Part> twin) throws IOException {
        SequencedMap<String, Difference> differences = differencesOf(part, other);
        int threshold = settings.threshold().getAsInt();
        differences.values().removeIf(difference -> !difference.isFew(threshold));
        if (twin.isPresent() && !differences.isEmpty()) {
            differencesOf(twin.get(), other).forEach((column, before) -> {
                if (before.rows == 0) {
                    differences.remove(column);
                }
            });
        }
        if (!differences.isEmpty()) {
            Map.Entry<String, Difference> few = differences.firstEntry();
            throw new ImportException(
                    "TOO_FEW_ROWS: column '%s' of dataset '%s' differs from that of '%s' in %d rows, which two answers could be subtracted to show. It must differ in none, or in at least %d. Leave one of the datasets out, or put that column under 'skip' in one"
                            .formatted(few.getKey(), part.dataset(), other.dataset(), few.getValue().rows, threshold));
        }
    }

    /** Of the columns that jobs can read in both. Empty if the numbers of rows alone tell the tables apart. */
    private SequencedMap<String, Difference> differencesOf(Part part, Part other) throws IOException {
        SegmentedTable one = directory.table(part.table());
        SegmentedTable two = directory.table(other.table());
        int threshold = settings.threshold().getAsInt();
        List<String> names = BorrowerColumns.without(one.schema()).names().stream()
                .filter(Set.copyOf(two.schema().names())::contains)
                .toList();
        SequencedMap<String, Difference> differences = new LinkedHashMap<>();
        if (names.isEmpty()
                || Math.abs(one.rows() - two.rows()) >= threshold
                || Math.min(one.rows(), two.rows()) < threshold) {
            return differences;
        }
        int[][] surplus = new int[names.size()][Math.min(MOST_BUCKETS, COUNTERS / names.size())];
        count(one, names, surplus, 1);
        long[] values = Arrays.stream(surplus)
                .mapToLong(
                        column -> Arrays.stream(column).filter(rows -> rows > 0).count())
                .toArray();
        count(two, names, surplus, -1);
        for (int col = 0; col < names.size(); col++) {
            long added = Arrays.stream(surplus[col])
                    .filter(rows -> rows > 0)
                    .asLongStream()
                    .sum();
            differences.put(
                    names.get(col), new Difference(Math.max(added, added + two.rows() - one.rows()), values[col]));
        }
        return differences;
    }

    private static void count(SegmentedTable table, List<String> names, int[][] buckets, int sign) throws IOException {
        int[] positions =
                names.stream().mapToInt(table.schema().names()::indexOf).toArray();
        List<Column> columns = table.schema().columns();
        double[] value = new double[1];
        new StoredRows(table.files()).sendTo((_, cells, from) -> {
            for (int col = 0; col < positions.length; col++) {
                value[0] = Fingerprints.decoded(columns.get(positions[col]), cells[from + positions[col]]);
                buckets[col][Math.floorMod(Fingerprints.hash(value, 0, 1), buckets[col].length)] += sign;
            }
        });
    }
}
