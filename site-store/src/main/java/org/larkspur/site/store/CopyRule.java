package org.larkspur.site.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;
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
                        compare(part, other);
                    }
                }
                others.add(part);
            }
        }
    }

    private void compare(Part part, Part other) throws IOException {
        SegmentedTable one = directory.table(part.table());
        SegmentedTable two = directory.table(other.table());
        int threshold = settings.threshold().getAsInt();
        List<String> names = one.schema().names().stream()
                .filter(Set.copyOf(two.schema().names())::contains)
                .toList();
        if (names.isEmpty()
                || Math.abs(one.rows() - two.rows()) >= threshold
                || Math.min(one.rows(), two.rows()) < threshold) {
            return;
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
            long differing = Math.max(added, added + two.rows() - one.rows());
            if (differing > 0 && differing < threshold && VALUES_FOR_A_DIFFERENCE * differing < values[col]) {
                throw new ImportException(
                        "TOO_FEW_ROWS: column '%s' of dataset '%s' differs from that of '%s' in %d rows, which two answers could be subtracted to show. It must differ in none, or in at least %d. Leave one of the datasets out, or put that column under 'skip' in one"
                                .formatted(names.get(col), part.dataset(), other.dataset(), differing, threshold));
            }
        }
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
