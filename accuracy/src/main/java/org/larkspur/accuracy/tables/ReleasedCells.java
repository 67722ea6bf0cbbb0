package org.larkspur.accuracy.tables;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;

/**
 * What the sites have released of an X'X that a solver multiplies with, for the solver's columns and about its shifts.
 *
 * @param cells zero in the rows and columns that are lacking
 * @param sizes of the terms that each cell has added up, likewise
 * @param lacking columns that have all the withheld cells between them
 */
@SuppressWarnings("ArrayRecordComponent")
public record ReleasedCells(Matrix cells, Matrix sizes, int[] lacking) {
    /** Whether it is the X'X of so many columns that a solver may take long over it. */
    public static boolean isSquareAndWide(Fragment table) {
        return table.operands().get(0).cols() >= OwnTables.FEWEST_COLUMNS
                && table.operands().get(0).equals(table.operands().get(1));
    }

    /**
     * Empty unless the product's sides are some of that table's columns, shifted, and then a column of ones.
     *
     * @param magnitudes of the terms in the table's cells
     */
    public static Optional<ReleasedCells> of(
            Fragment.KeptGramProduct product, Fragment.Moments asked, MomentTable table, double[] magnitudes) {
        RowExpr side = product.left();
        if (!product.cohort().equals(asked.cohort())
                || !product.weight().equals(asked.weight())
                || !table.leftPivot().equals(table.rightPivot())
                || !(side.op() instanceof RowOp.Concat)
                || side.inputs().size() != 2
                || !side.input(1).equals(RowExpr.ONE)) {
            return Optional.empty();
        }
        RowExpr columns = side.input(0);
        double[] shifts = new double[columns.cols()];
        if (!columns.equals(asked.left())
                && columns.op().equals(new RowOp.Binary(BinaryOp.SUBTRACT))
                && columns.input(1).op() instanceof RowOp.Constant(Matrix row)
                && row.cols() == columns.input(0).cols()) {
            shifts = row.values();
            columns = columns.input(0);
        }
        Optional<int[]> places = placesOf(columns, asked.left());
        return places.isEmpty() ? Optional.empty() : Optional.of(about(shifts, places.get(), table, magnitudes));
    }

    private static Optional<int[]> placesOf(RowExpr columns, RowExpr ofTable) {
        if (columns.equals(ofTable)) {
            return Optional.of(IntStream.range(0, columns.cols()).toArray());
        }
        return columns.op() instanceof RowOp.Select(int[] chosen)
                        && columns.input(0).equals(ofTable)
                ? Optional.of(chosen)
                : Optional.empty();
    }

    private static ReleasedCells about(double[] shifts, int[] chosen, MomentTable table, double[] magnitudes) {
        int width = chosen.length + 1;
        int ones = table.cells().cols() - 1;
        int[] places = Arrays.copyOf(chosen, width);
        places[chosen.length] = ones;
        double[] offsets = new double[width];
        Arrays.setAll(offsets, j -> j == chosen.length ? 0 : table.leftPivot().get(0, places[j]) - shifts[j]);
        double[] distances = Arrays.stream(offsets).map(Math::abs).toArray();
        boolean inRange = table.isPlainlyInRange();
        Matrix cells = moved(
                (j, k) -> inRange || !table.isOutOfRange(j, k) ? table.cells().get(j, k) : Double.NaN, places, offsets);
        Matrix sizes = moved(
                (j, k) -> Math.max(Math.abs(table.cells().get(j, k)), magnitudes[j * (ones + 1) + k]),
                places,
                distances);
        BitSet lacking = lackingIn(cells, sizes);
        return new ReleasedCells(
                without(lacking, cells),
                without(lacking, sizes),
                lacking.stream().toArray());
    }

    /** The table of the columns at those places, each with its offset added. */
    private static Matrix moved(Cellwise.Cell table, int[] places, double[] offsets) {
        int ones = places[places.length - 1];
        return Cellwise.tabulate(places.length, places.length, (row, col) -> {
            int j = Math.min(row, col);
            int k = Math.max(row, col);
            return table.at(places[j], places[k])
                    + (offsets[j] * table.at(places[k], ones) + offsets[k] * table.at(places[j], ones))
                    + offsets[j] * offsets[k] * table.at(ones, ones);
        });
    }

    /** The gate withholds whole columns as a rule. A cell that it withholds alone takes one of its two. */
    private static BitSet lackingIn(Matrix cells, Matrix sizes) {
        BitSet lacking = new BitSet();
        for (int apart = 0; apart < cells.cols(); apart++) {
            for (int j = 0, k = apart; k < cells.cols(); j++, k++) {
                if (!Double.isFinite(cells.get(j, k) + sizes.get(j, k)) && !lacking.get(k)) {
                    lacking.set(j);
                }
            }
        }
        return lacking;
    }

    private static Matrix without(BitSet lacking, Matrix table) {
        return Cellwise.tabulate(
                table.rows(), table.cols(), (j, k) -> lacking.get(j) || lacking.get(k) ? 0 : table.get(j, k));
    }

    int width() {
        return cells.cols();
    }
}
