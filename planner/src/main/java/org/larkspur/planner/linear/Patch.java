package org.larkspur.planner.linear;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;

/**
 * One block of a {@link Bilinear}, taken from the rows because the centre lacks its table, or a cell of it. The sites multiply
 * the wider side's columns with the narrower side's lines, and the centre applies the wider side's lines to that.
 */
public final class Patch {
    private final int block;
    private final RowExpr weight;
    private final Side wide;
    private final Side narrow;
    private final boolean hasOneAtom;
    private final boolean firstIsWide;
    private final Optional<Matrix> afterwards;
    private final Fragment fragment;

    Patch(int block, TableKey key, LinearColumn[] first, LinearColumn[] second) {
        this.block = block;
        this.weight = key.weight();
        this.hasOneAtom = key.isMargin() || key.left().equals(key.right());
        this.firstIsWide = first.length == second.length
                ? first[0].index().length <= second[0].index().length
                : first.length > second.length;
        this.wide = firstIsWide ? Side.of(key.left(), first) : Side.of(key.right(), second);
        this.narrow = firstIsWide ? Side.of(key.right(), second) : Side.of(key.left(), first);
        // Plain columns are asked for as columns. A product with a factor would hide from the gate which cells they
        // are.
        this.afterwards = Stream.of(firstIsWide ? second : first).allMatch(line -> line.index().length <= 1)
                ? Optional.of(narrow.factor())
                : Optional.empty();
        RowExpr lines = afterwards.isPresent() ? narrow.columns : narrow.columns.times(narrow.factor());
        this.fragment = afterwards.isEmpty() && wide.columns.cols() > 1
                ? new Fragment.KeptGramProduct(
                        key.cohort(), wide.columns, narrow.columns, key.weight(), narrow.factor())
                : new Fragment.Cross(
                        key.cohort(),
                        wide.columns,
                        key.weight().equals(RowExpr.ONE) ? lines : lines.zip(BinaryOp.MULTIPLY, key.weight()));
    }

    public Fragment fragment() {
        return fragment;
    }

    public int block() {
        return block;
    }

    /**
     * The weight is a product of the script's factors, which may underflow where a huge cell would have made up for it. A
     * table shows that, but a pass does not. Between two atoms even a single factor may have changed sides.
     */
    public Stream<Bound> premises(RowMemo<RowTraits> traits) {
        return HoistGram.roundedFactors(weight, traits).size() < (hasOneAtom ? 2 : 1)
                ? Stream.empty()
                : Stream.of(wide.columns, narrow.columns)
                        .filter(RowExpr::variesByRow)
                        .map(columns -> new Bound(columns, SafeRange.LARGEST));
    }

    /** The coefficients are yet to be applied to a patch's value, and may scale up what is left of terms that underflowed. */
    static boolean mayHaveUnderflowed(Matrix value) {
        return Arrays.stream(value.values()).anyMatch(cell -> cell != 0 && Math.abs(cell) < MomentTable.SMALLEST_CELL);
    }

    /** Whether the last step loses over a digit of the cells on the diagonal. A kept X'X may have lost five already. */
    boolean cancelsAgain(Matrix value) {
        return fragment instanceof Fragment.KeptGramProduct
                && trace(Cellwise.map(UnaryOp.SQRT, wide.linesOn(value, x -> x * x)))
                        > 10 * Math.abs(trace(cells(value)));
    }

    private static double trace(Matrix square) {
        return IntStream.range(0, square.rows())
                .mapToDouble(i -> square.get(i, i))
                .sum();
    }

    /** Each first line times each second line, given the fragment's value. */
    Matrix cells(Matrix value) {
        Matrix cells = wide.linesOn(
                afterwards.map(factor -> Products.times(value, factor)).orElse(value), x -> x);
        return firstIsWide ? cells : cells.transpose();
    }

    /**
     * Lines as {@code columns %*% factor}. The columns are shifted as the script shifts them, and end in ones.
     *
     * @param shifts for each of the atom's columns
     */
    private record Side(RowExpr columns, LinearColumn[] lines, int[] used, double[] shifts) {
        static Side of(RowExpr atom, LinearColumn[] lines) {
            BitSet seen = new BitSet();
            double[] shifts = new double[atom.cols()];
            for (LinearColumn line : lines) {
                for (int e = 0; e < line.index().length; e++) {
                    if (!seen.get(line.index()[e])) {
                        seen.set(line.index()[e]);
                        shifts[line.index()[e]] = line.shift()[e];
                    }
                }
            }
            int[] used = seen.stream().toArray();
            return new Side(columnsOf(atom, used, shifts), lines, used, shifts);
        }

        /**
         * The factor's transpose times the value, with each term mapped. The wide side's factor would be as large as a table, and
         * nearly all zeros.
         */
        Matrix linesOn(Matrix value, DoubleUnaryOperator ofTerm) {
            int cols = value.cols();
            double[] cells = new double[lines.length * cols];
            for (int j = 0; j < lines.length; j++) {
                LinearColumn line = lines[j];
                for (int e = 0; e <= line.index().length; e++) {
                    boolean isOne = e == line.index().length;
                    int row = isOne ? used.length : Arrays.binarySearch(used, line.index()[e]);
                    double coefficient = isOne ? offsetOf(line) : line.coef()[e];
                    for (int col = 0; col < cols; col++) {
                        cells[j * cols + col] += ofTerm.applyAsDouble(coefficient * value.get(row, col));
                    }
                }
            }
            return new Matrix(lines.length, cols, cells);
        }

        private double offsetOf(LinearColumn line) {
            double offset = line.offset();
            for (int e = 0; e < line.index().length; e++) {
                offset += line.coef()[e] * (shifts[line.index()[e]] - line.shift()[e]);
            }
            return offset;
        }

        Matrix factor() {
            double[] factor = new double[(used.length + 1) * lines.length];
            for (int j = 0; j < lines.length; j++) {
                LinearColumn line = lines[j];
                for (int e = 0; e < line.index().length; e++) {
                    factor[Arrays.binarySearch(used, line.index()[e]) * lines.length + j] += line.coef()[e];
                }
                factor[used.length * lines.length + j] = offsetOf(line);
            }
            return new Matrix(used.length + 1, lines.length, factor);
        }

        private static RowExpr columnsOf(RowExpr atom, int[] used, double[] shifts) {
            if (used.length == 0) {
                return RowExpr.ONE;
            }
            RowExpr columns = used.length == atom.cols() ? atom : atom.select(used);
            double[] row = Arrays.stream(used).mapToDouble(col -> shifts[col]).toArray();
            if (Arrays.stream(row).anyMatch(shift -> shift != 0)) {
                columns = columns.zip(BinaryOp.SUBTRACT, RowExpr.constant(Matrix.row(row)));
            }
            return RowExpr.concat(List.of(columns, RowExpr.ONE));
        }
    }
}
