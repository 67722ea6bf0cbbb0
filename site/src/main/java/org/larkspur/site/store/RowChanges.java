package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;

/** Compares two versions of a table row by row, in the columns that both have, and with levels in place of their codes. */
final class RowChanges {
    static final int MOST_WITNESSES = 1 << 15;

    private record Row(long position, long hash) {}

    private final SegmentedTable before;
    private final SegmentedTable after;
    private final List<String> columns;
    private final boolean isRange;

    /** Every so many of the new rows. */
    private final List<Row> sample = new ArrayList<>();

    private long stride = 1;
    private long newRows;
    private boolean keepsOldRows = true;

    private RowChanges(SegmentedTable before, SegmentedTable after) {
        this.before = before;
        this.after = after;
        this.isRange = LinkedRange.isRange(before.schema()) && LinkedRange.isRange(after.schema());
        this.columns = LinkedRange.delivered(after.schema()).names().stream()
                .filter(before.schema().names()::contains)
                .toList();
    }

    /** The later table's history, given the earlier one's. Empty if it drops or changes rows, and has no new one. */
    static Optional<RowHistory> historyOf(SegmentedTable after, SegmentedTable before, RowHistory earlier)
            throws IOException {
        RowChanges changes = new RowChanges(before, after);
        if (changes.columns.isEmpty()) {
            return Optional.of(RowHistory.FIRST);
        } else if (!after.beginsWith(before)) {
            changes.compare(changes::noteNew, _ -> {});
        }
        if (changes.keepsOldRows) {
            return Optional.of(
                    earlier.withBatchesFrom(after.rows() > before.rows() ? List.of(before.rows()) : List.of()));
        }
        List<Long> witnesses = changes.witnesses();
        boolean isAllNew = changes.newRows == after.rows() && witnesses.size() == changes.sample.size();
        return Optional.of(isAllNew ? RowHistory.FIRST : new RowHistory(List.of(0L), witnesses))
                .filter(_ -> !witnesses.isEmpty());
    }

    /** A row that has only been given another key, or another line, hides nothing. */
    private List<Long> witnesses() throws IOException {
        Map<Long, Deque<Long>> byHash = new HashMap<>();
        sample.forEach(
                row -> byHash.computeIfAbsent(row.hash, _ -> new ArrayDeque<>()).add(row.position));
        compare(_ -> {}, gone -> Optional.ofNullable(byHash.get(gone.hash)).ifPresent(Deque::poll));
        return byHash.values().stream().flatMap(Deque::stream).sorted().toList();
    }

    /** A changed row hides nothing in the columns that stayed, so it is new only if none did. */
    private void compare(Consumer<Row> isNew, Consumer<Row> isGone) throws IOException {
        try (Rows old = new Rows(before);
                Rows fresh = new Rows(after)) {
            while (old.cursor.hasRow() || fresh.cursor.hasRow()) {
                int order = old.compareTo(fresh);
                long differing =
                        order == 0 && old.isOfPersonOf(fresh) ? differing(old.cells(), fresh.cells()) : columns.size();
                keepsOldRows &= differing == 0 || !old.cursor.hasRow();
                if (order <= 0) {
                    // Among a few codes, rows are alike by chance.
                    old.pass(differing > 0 && (order < 0 || columns.size() > 1 || !after.hasKeys()), isGone);
                }
                if (order >= 0) {
                    fresh.pass(differing == columns.size(), isNew);
                }
            }
        }
    }

    private static long differing(double[] old, double[] fresh) {
        return Arrays.equals(old, fresh)
                ? 0
                : IntStream.range(0, old.length)
                        .filter(col -> Double.compare(old[col], fresh[col]) != 0)
                        .count();
    }

    private void noteNew(Row row) {
        if (newRows++ % stride == 0) {
            sample.add(row);
        }
        if (sample.size() > MOST_WITNESSES) {
            List<Row> everyOther = IntStream.rangeClosed(0, MOST_WITNESSES / 2)
                    .mapToObj(i -> sample.get(2 * i))
                    .toList();
            sample.clear();
            sample.addAll(everyOther);
            stride *= 2;
        }
    }

    /** One table's rows, in the common columns. */
    private final class Rows implements AutoCloseable {
        private final StoredRows.Cursor cursor;
        private final List<Column> declared;
        private final int[] positions;
        private final double[] cells = new double[columns.size()];
        private long position;

        Rows(SegmentedTable table) {
            this.cursor = new StoredRows(table.files()).from(0);
            this.declared = table.schema().columns();
            this.positions =
                    columns.stream().mapToInt(table.schema().names()::indexOf).toArray();
        }

        /** By their keys. A table that has ended comes last. */
        int compareTo(Rows other) throws IOException {
            return cursor.hasRow() && other.cursor.hasRow()
                    ? Long.compare(cursor.key(), other.cursor.key())
                    : Boolean.compare(other.cursor.hasRow(), cursor.hasRow());
        }

        /** A linked range has positions for keys, so only its borrowers tell whether a row has taken another's place. */
        boolean isOfPersonOf(Rows other) {
            for (int back = BorrowerColumns.COUNT;
                    isRange && back > BorrowerColumns.COUNT - BorrowerHash.CELLS;
                    back--) {
                if (cursor.cell(declared.size() - back) != other.cursor.cell(other.declared.size() - back)) {
                    return false;
                }
            }
            return true;
        }

        double[] cells() {
            Arrays.setAll(
                    cells,
                    col -> Fingerprints.decoded(declared.get(positions[col]), cursor.cell(positions[col])) + 0.0);
            return cells;
        }

        void pass(boolean tells, Consumer<Row> listener) {
            if (tells) {
                listener.accept(new Row(position, Fingerprints.hash(cells(), 0, cells.length)));
            }
            cursor.skip();
            position++;
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
