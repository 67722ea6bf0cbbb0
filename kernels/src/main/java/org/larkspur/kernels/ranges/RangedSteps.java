package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/** One step of a recipe on some rows: its values, and their ranges. */
final class RangedSteps {
    private RangedSteps() {}

    static RangedMatrix apply(RowExpr node, RangedMatrix[] in, RangedMatrix factor, int rows) {
        Matrix result = valueOf(
                node,
                Arrays.stream(in).map(RangedMatrix::value).toArray(Matrix[]::new),
                factor == null ? null : factor.value(),
                rows);
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) -> CellRanges.unary(function, in[0], result);
            case RowOp.Binary(BinaryOp function) -> CellRanges.binary(function, in[0], in[1], result);
            case RowOp.Choose _ -> CellRanges.choice(in[0], in[1], in[2], result);
            case RowOp.Product _ -> ShortSums.inProduct(in[0], factor, SumRanges.ofProduct(in[0], factor, result));
            case RowOp.Fold(RowFold function) -> SumRanges.ofRows(function, in[0], result);
            default -> RangedMatrix.rearranged(in, parts -> valueOf(node, parts, null, rows));
        };
    }

    static Matrix valueOf(RowExpr node, Matrix[] in, Matrix factor, int rows) {
        Matrix first = in[0];
        IntFunction<Matrix> whole = at -> Cellwise.repeat(in[at], rows, node.cols());
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) -> Cellwise.map(function, first);
            case RowOp.Binary(BinaryOp function) -> Cellwise.zip(function, first, in[1]);
            case RowOp.Choose _ -> Cellwise.choose(whole.apply(0), whole.apply(1), whole.apply(2));
            case RowOp.Product _ -> Products.times(first, factor);
            case RowOp.Fold(RowFold function) ->
                Cellwise.tabulate(first.rows(), 1, (row, _) -> PlainEvaluator.fold(function, first, row));
            case RowOp.Select(int[] columns) ->
                Cellwise.tabulate(first.rows(), columns.length, (row, col) -> first.get(row, columns[col]));
            case RowOp.Concat _ -> sideBySide(in, rows, node.cols());
            case RowOp.Source _,
                    RowOp.Constant _,
                    RowOp.HeldBy _,
                    RowOp.RandomFold _,
                    RowOp.Perturbed _,
                    RowOp.Keep _,
                    RowOp.Recall _ -> throw new IllegalArgumentException("a step that has no rounded input");
        };
    }

    /** Gives the cells from which the extremes came their values and names. */
    static RangedMatrix atExtremes(RangedMatrix ranges, Matrix scanned, Matrix extremes) {
        double[] values = ranges.value().values().clone();
        RangedMatrix.Builder found = new RangedMatrix.Builder(ranges.shaped(values));
        double[] names = new double[values.length];
        for (int cell = 0; cell < values.length; cell++) {
            int col = cell % ranges.cols();
            for (int row = 0; row < extremes.rows() && ranges.full().get(cell).isOpen(); row += 2) {
                if (scanned.values()[cell] == extremes.get(row, col) && extremes.get(row + 1, col) != CellNames.NONE) {
                    values[cell] = extremes.get(row, col);
                    names[cell] = extremes.get(row + 1, col);
                }
            }
        }
        for (int cell = 0; cell < values.length; cell++) {
            found.copy(cell, ranges, cell);
            found.name(cell, names[cell]);
        }
        return found.build();
    }

    private static Matrix sideBySide(Matrix[] parts, int rows, int cols) {
        double[] all = new double[rows * cols];
        int placed = 0;
        for (Matrix part : parts) {
            for (int row = 0; row < rows; row++) {
                int from = part.rows() == 1 ? 0 : row * part.cols();
                System.arraycopy(part.values(), from, all, row * cols + placed, part.cols());
            }
            placed += part.cols();
        }
        return new Matrix(rows, cols, all);
    }
}
