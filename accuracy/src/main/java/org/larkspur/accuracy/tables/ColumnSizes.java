package org.larkspur.accuracy.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;

/**
 * How large a job's columns are, as far as its own replies have told: the diagonals of its tables, and the sums of squares behind its
 * deviations. A site may withhold a whole column of a table, and still release that sum.
 */
final class ColumnSizes {
    private static final int MOST_COLUMNS = 1 << 13;
    private static final int MOST_COHORTS = 64;

    private final Lru<Key, Size> sizes = new Lru<>(MOST_COLUMNS);
    private final Lru<Key, Double> means = new Lru<>(MOST_COLUMNS);
    private final Lru<List<RowExpr>, Double> rows = new Lru<>(MOST_COHORTS);

    /** @param norm the root of the sum of the squares of the cells less the centre */
    record Size(double centre, double norm) {
        /** Of the cells after the column's shift and scale, if this is their size before. */
        Size prepared(PreparedColumn column) {
            return new Size(column.scale() * (centre - column.shift()), Math.abs(column.scale()) * norm);
        }
    }

    private record Key(List<RowExpr> filters, PreparedColumn bare) {
        static Key of(Cohort cohort, PreparedColumn column) {
            return new Key(
                    cohort.filters(),
                    new PreparedColumn(column.curve(), column.low(), column.high(), column.fill(), 0, 1));
        }
    }

    /** About the means, and NaN for a column whose sum or sum of squares is withheld. */
    static List<Size> in(MomentTable table) {
        List<Size> found = new ArrayList<>();
        int ones = table.leftPivot().cols();
        for (int col = 0; col < ones; col++) {
            double sum = table.cells().get(col, ones);
            double beyondPivot = sum / rowsIn(table);
            double squares = Math.max(0, table.cells().get(col, col) - sum * beyondPivot);
            found.add(new Size(table.leftPivot().get(0, col) + beyondPivot, Math.sqrt(squares)));
        }
        return found;
    }

    /** Whether the table has a cell in a column whose size it does not tell. */
    static boolean lacksOneThatItNeeds(MomentTable table, List<Size> sizes) {
        return IntStream.range(0, sizes.size())
                .anyMatch(col -> Double.isNaN(sizes.get(col).norm)
                        && IntStream.rangeClosed(0, sizes.size())
                                .anyMatch(row -> !Double.isNaN(table.cells().get(row, col))));
    }

    static double rowsIn(MomentTable table) {
        return table.cells().values()[table.cells().values().length - 1];
    }

    void noteTable(Cohort cohort, RowExpr columns, Design design, MomentTable table) {
        rows.keep(rowsOf(cohort, columns), rowsIn(table));
        List<Size> found = in(table);
        for (int col = 0; col < design.cols(); col++) {
            note(cohort, design.columns().get(col), found.get(col));
            noteMean(cohort, design.columns().get(col), found.get(col).centre);
        }
    }

    void noteSums(Cohort cohort, Design design, Matrix sums, double count) {
        for (int col = 0; col < design.cols(); col++) {
            noteMean(cohort, design.columns().get(col), sums.values()[col] / count);
        }
    }

    private void noteMean(Cohort cohort, PreparedColumn column, double ofCells) {
        double bare = ofCells / column.scale() + column.shift();
        if (Double.isFinite(bare)) {
            means.keep(Key.of(cohort, column), bare);
        }
    }

    Optional<Double> mean(Cohort cohort, PreparedColumn column) {
        return (column.curve().isConstant() ? Optional.of(1.0) : means.find(Key.of(cohort, column)))
                .map(bare -> column.scale() * (bare - column.shift()));
    }

    void noteSquares(Cohort cohort, Design design, Matrix sums) {
        for (int col = 0; col < design.cols(); col++) {
            note(cohort, design.columns().get(col), new Size(0, Math.sqrt(sums.values()[col])));
        }
    }

    /** Of two sizes of one column, the smaller is the one about a centre nearer to its mean. */
    private void note(Cohort cohort, PreparedColumn column, Size ofCells) {
        Size bare = new Size(ofCells.centre / column.scale() + column.shift(), ofCells.norm / Math.abs(column.scale()));
        Key key = Key.of(cohort, column);
        if (Double.isFinite(bare.norm)
                && sizes.find(key).filter(known -> known.norm <= bare.norm).isEmpty()) {
            sizes.keep(key, bare);
        }
    }

    Optional<Double> rows(Cohort cohort, RowExpr columns) {
        return rows.find(rowsOf(cohort, columns));
    }

    /** Empty unless every column's is known. */
    Optional<List<Size>> of(Cohort cohort, Design design) {
        List<Size> found = new ArrayList<>();
        for (PreparedColumn column : design.columns()) {
            Optional<Size> bare =
                    column.curve().isConstant() ? Optional.of(new Size(1, 0)) : sizes.find(Key.of(cohort, column));
            if (bare.isEmpty()) {
                return Optional.empty();
            }
            found.add(bare.get().prepared(column));
        }
        return Optional.of(found);
    }

    private static List<RowExpr> rowsOf(Cohort cohort, RowExpr columns) {
        List<RowExpr> key = new ArrayList<>(cohort.filters());
        columns.datasets().forEach(dataset -> key.add(RowExpr.source(dataset, 1)));
        return key;
    }
}
