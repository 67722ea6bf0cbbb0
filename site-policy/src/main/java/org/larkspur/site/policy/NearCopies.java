package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Finds the columns that say what another says in all but a few rows: a number that equals another or a multiple of it, or a level that has nearly
 * the rows of some of another column's levels. If one borrower of a region banks at another branch, the sums by region less those
 * by branch are that borrower's.
 */
final class NearCopies {
    /** A column with more is compared as a number. */
    private static final int MOST_LEVELS = 256;

    private static final int BYTES_OF_A_PAIR = 256;

    private record Pair(StoredColumn earlier, StoredColumn later, Comparison comparison) {}

    private interface Comparison {
        /** Adds one block, and tells whether the columns now differ so much that no further row matters. */
        boolean add(double[] some, double[] others);

        boolean findsNearCopies();
    }

    private final Snapshot snapshot;
    private final PartRules rules;
    private final Workspace workspace;

    NearCopies(Snapshot snapshot, PartRules rules, Workspace workspace) {
        this.workspace = workspace;
        this.snapshot = snapshot;
        this.rules = rules;
    }

    /** Each of the columns that nearly repeats an earlier one, with that one. They must be of the same borrowers. */
    SortedMap<StoredColumn, StoredColumn> among(List<StoredColumn> all) {
        List<StoredColumn> columns = all.stream().filter(this::varies).toList();
        int[] codes = columns.stream().mapToInt(this::codesOf).toArray();
        List<Pair> open = new ArrayList<>();
        try (ColumnReader reader = new ColumnReader(workspace);
                Workspace.Held memory = workspace.hold(2L * ColumnReader.BYTES_OF_A_COLUMN * columns.size())) {
            // The first block settles nearly all pairs, which are too many to hold.
            Predicate<Pair> differAtOnce = differAfter(0, reader);
            for (int later = 0; later < codes.length; later++) {
                for (int earlier = 0; earlier < later; earlier++) {
                    Comparison comparison = codes[earlier] > 0 && codes[later] > 0
                            ? new OfLevels(codes[earlier], codes[later])
                            : new OfNumbers();
                    Pair pair = new Pair(columns.get(earlier), columns.get(later), comparison);
                    if (!differAtOnce.test(pair)) {
                        memory.add(BYTES_OF_A_PAIR + Double.BYTES * (codes[earlier] + 1L) * (codes[later] + 1));
                        open.add(pair);
                    }
                }
            }
            for (int block = 1;
                    !open.isEmpty() && block < all.getFirst().tableIn(snapshot).blocks();
                    block++) {
                open.removeIf(differAfter(block, reader));
            }
        }
        return open.stream()
                .filter(pair -> pair.comparison.findsNearCopies())
                .collect(Collectors.toMap(Pair::later, Pair::earlier, (first, _) -> first, TreeMap::new));
    }

    private Predicate<Pair> differAfter(int block, ColumnReader reader) {
        Map<StoredColumn, double[]> cells = new HashMap<>();
        Function<StoredColumn, double[]> read =
                column -> reader.read(column.tableIn(snapshot), List.of(column.index()), block)
                        .get(column.index());
        return pair ->
                pair.comparison.add(cells.computeIfAbsent(pair.earlier, read), cells.computeIfAbsent(pair.later, read));
    }

    /** The gate sums no column that is nearly a constant. */
    private boolean varies(StoredColumn column) {
        Table table = column.tableIn(snapshot);
        ColumnStatistics cells = table.statistics(column.index());
        return cells.min() < cells.max()
                && !rules.isThin(cells.nonZero() - cells.nonFinite())
                && !(cells.isFlag(table.rows()) && rules.hasThinSide(cells.nonZero(), table.rows()));
    }

    /** A flag's or a text's cells are whole numbers under this. It is 0 for any other column. */
    private int codesOf(StoredColumn stored) {
        Column column = stored.declarationIn(snapshot);
        Table table = stored.tableIn(snapshot);
        if (column.kind() == Column.Kind.BOOLEAN
                || table.statistics(stored.index()).isFlag(table.rows())) {
            return 2;
        }
        return column.levels().isEmpty() || column.levels().size() > MOST_LEVELS
                ? 0
                : column.levels().size() + 1;
    }

    private final class OfNumbers implements Comparison {
        private final Proportion proportion = new Proportion();
        private long differing;

        @Override
        public boolean add(double[] some, double[] others) {
            for (int row = 0; row < some.length && !differEnough(); row++) {
                differing += Double.compare(some[row] + 0.0, others[row] + 0.0) == 0 ? 0 : 1;
                proportion.add(some[row], others[row]);
            }
            return differEnough();
        }

        private boolean differEnough() {
            return Math.min(differing, proportion.differing()) >= rules.threshold();
        }

        @Override
        public boolean findsNearCopies() {
            return rules.isThin(differing) || (rules.isThin(proportion.differing()) && proportion.isUsual());
        }
    }

    private final class OfLevels implements Comparison {
        /** The last row and column are for the missing cells. */
        private final Matrix rows;

        OfLevels(int codes, int otherCodes) {
            this.rows = Matrix.filled(codes + 1, otherCodes + 1, 0);
        }

        @Override
        public boolean add(double[] some, double[] others) {
            for (int row = 0; row < some.length; row++) {
                rows.values()[placeOf(some[row], rows.rows()) * rows.cols() + placeOf(others[row], rows.cols())]++;
            }
            // Text has no code 0.
            return Stream.of(rows, rows.transpose())
                    .allMatch(table -> IntStream.range(table.rows() > 3 ? 1 : 0, table.rows() - 1)
                            .allMatch(distances(table).andThen(distance -> distance >= rules.threshold())::apply));
        }

        @Override
        public boolean findsNearCopies() {
            long all = (long) DoubleStream.of(rows.values()).sum();
            return Stream.of(rows, rows.transpose()).anyMatch(table -> {
                long[] sizes = totalsOf(table.transpose());
                return IntStream.range(0, table.rows() - 1)
                        .filter(level -> !rules.hasThinSide(sizes[level], all))
                        .boxed()
                        .map(distances(table))
                        .anyMatch(rules::isThin);
            });
        }

        /** For a level of the first column, the rows by which the nearest union of the other's levels differs from it. */
        private static Function<Integer, Long> distances(Matrix table) {
            long[] sizes = totalsOf(table);
            return level -> IntStream.range(0, sizes.length)
                    .mapToLong(other ->
                            (long) Math.min(table.get(level, other), (double) sizes[other] - table.get(level, other)))
                    .sum();
        }

        private static long[] totalsOf(Matrix table) {
            long[] totals = new long[table.cols()];
            for (int cell = 0; cell < table.values().length; cell++) {
                totals[cell % totals.length] += (long) table.values()[cell];
            }
            return totals;
        }

        private static int placeOf(double code, int places) {
            return Double.isNaN(code) ? places - 1 : Math.clamp((long) code, 0, places - 1);
        }
    }
}
