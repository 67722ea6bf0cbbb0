package org.larkspur.accuracy.ranges;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.language.Rounding;

/**
 * A sum that is whole at every site is moved by no perturbed run. Yet its terms may be stored fractions, such as 0.1 in 400
 * rows, and then another engine's sum is not whole. The same goes for a zero whose terms have cancelled. Only the sites can tell.
 */
final class WholeSums {
    private static final int DEPTH = 5;
    private static final int MOST_CELLS_OF_A_TABLE = 4096;

    private WholeSums() {}

    /** Empty if no cell is in doubt. A count never is. */
    static Optional<WholeSum> inDoubt(Fragment aggregate, int line, AggregateHistory.Entry entry) {
        if (aggregate instanceof Fragment.Extremes) {
            return Optional.empty();
        }
        double[] values = entry.answer().values();
        BitSet cells = new BitSet();
        BitSet zeros = new BitSet();
        for (int cell = 0; cell < values.length; cell++) {
            if (values[cell] == Math.rint(values[cell])
                    && entry.sizeOfTerms(cell) > 0
                    && RangeCheck.addsExactly(Math.abs(values[cell]))
                    && entry.moved(cell) == 0) {
                cells.set(cell);
                zeros.set(cell, values[cell] == 0);
            }
        }
        return cells.isEmpty() || aggregate.operands().stream().allMatch(operand -> isWhole(operand, DEPTH))
                ? Optional.empty()
                : Optional.of(new WholeSum(aggregate, line, cells, zeros));
    }

    /** The sum as it might have been, had these whole cells been rounded at the size of their terms. */
    static Matrix disturbed(Matrix sum, BitSet cells, Optional<Matrix> balances, Rounding rounding) {
        double[] values = sum.values().clone();
        cells.stream().filter(cell -> values[cell] == Math.rint(values[cell])).forEach(cell -> {
            double size = Math.max(
                    Math.abs(values[cell]),
                    balances.map(sizes -> sizes.values()[cell]).orElse(0.0));
            values[cell] = rounding.disturb(values[cell], Rounding.UNITS_OF_A_SUM * size);
        });
        return new Matrix(sum.rows(), sum.cols(), values);
    }

    /** How far the kinks of a recipe's broadcast values move a row's term. A value with a cell for each column gives its own. */
    static double reachInto(RangeCheck check, int cell) {
        int cols = check.fragment().resultCols();
        return check.steps().stream()
                .filter(RangeCheck.Step::hasKink)
                .map(RangeCheck.Step::ends)
                .flatMapToDouble(ends -> IntStream.range(0, ends.cols())
                        .filter(col -> ends.cols() != cols || col == cell % cols)
                        .mapToDouble(col -> new Range(ends.get(2, col), ends.get(3, col)).width()))
                .max()
                .orElse(0);
    }

    /**
     * The check by which the sites confirm that some cells are exact. That of a large table would take a slow
     * step for each cell and row, so they confirm instead that the columns which meet in those cells have few bits.
     */
    static Optional<RangeCheck> checkOf(Fragment aggregate, IntPredicate cells) {
        // The errors of broadcast values have been measured.
        BroadcastRanges exact = new BroadcastRanges();
        int rows = aggregate.resultRows();
        int cols = aggregate.resultCols();
        Matrix allowance = Cellwise.tabulate(
                rows, cols, (row, col) -> cells.test(row * cols + col) ? 0 : RangeCheck.ANY_FINITE_WIDTH);
        if (isCheckedByCell(aggregate)) {
            return exact.checkOf(aggregate, RangeCheck.Scope.FULL, allowance);
        }
        double[] ofColumns = new double[rows + cols];
        Arrays.fill(ofColumns, RangeCheck.ANY_FINITE_WIDTH);
        for (int cell = 0; cell < rows * cols; cell++) {
            if (allowance.values()[cell] == 0) {
                ofColumns[cell / cols] = 0;
                ofColumns[rows + cell % cols] = 0;
            }
        }
        Fragment sums = new Fragment.Sums(aggregate.cohort(), RowExpr.concat(aggregate.operands()));
        return exact.checkOf(sums, RangeCheck.Scope.FULL, Matrix.row(ofColumns));
    }

    /** Only such a check tells a zero whose terms have cancelled from that of two columns which share no row. */
    static boolean isCheckedByCell(Fragment aggregate) {
        int rows = aggregate.resultRows();
        int cols = aggregate.resultCols();
        return rows == 1 || cols == 1 || rows * cols <= MOST_CELLS_OF_A_TABLE;
    }

    private static boolean isWhole(RowExpr value, int depth) {
        boolean keepsWholes = switch (value.op()) {
            case RowOp.Binary(BinaryOp function) -> function.adds() || function == BinaryOp.MULTIPLY;
            case RowOp.Fold(RowFold function) -> function == RowFold.SUM;
            case RowOp.Select _, RowOp.Concat _ -> true;
            default -> false;
        };
        if (keepsWholes) {
            return depth > 0 && value.inputs().stream().allMatch(input -> isWhole(input, depth - 1));
        }
        return switch (value.op()) {
            case RowOp.Constant(Matrix row) -> Arrays.stream(row.values()).allMatch(cell -> cell == Math.rint(cell));
            case RowOp.Unary(UnaryOp function) -> function.isLogical();
            case RowOp.Binary(BinaryOp function) -> function.isLogical();
            default -> false;
        };
    }
}
