package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;

/** The ranges of sums, products and extremes of many cells, which engines take in different orders. */
public final class SumRanges {
    /** A sum is off by a last place of its terms' sizes for each term, and a long one by no more than so many. */
    public static final int MOST_PLACES = 32;

    private static final double PLACE = Math.ulp(1.0);

    private SumRanges() {}

    /** @param result one cell for each row of the input, in any shape */
    public static RangedMatrix ofRows(RowFold function, RangedMatrix input, Matrix result) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int row = 0; row < result.values().length && input.cols() > 0; row++) {
            int from = row * input.cols();
            int to = from + input.cols();
            double value = result.values()[row];
            switch (function) {
                case SUM -> {
                    sum(input, from, to, value, ranges, row);
                    ranges.name(row, input.isExact() ? CellNames.NONE : ShortSums.nameOf(input, from, to));
                }
                case PRODUCT -> product(input, from, to, value, ranges, row);
                case MIN, MAX ->
                    extreme(function == RowFold.MAX ? BinaryOp.MAX : BinaryOp.MIN, input, from, to, value, ranges, row);
                case INDEX_OF_MIN, INDEX_OF_MAX -> ranges.both(row, rivals(input, from, to, (int) value));
            }
        }
        return ranges.build();
    }

    /** Whether adding a term to itself reaches this sum without rounding, in any order. */
    public static boolean repeatsExactly(double term, double sum) {
        return sum == 0 || !Double.isFinite(sum) || Math.abs(sum) < 0x1p53 * finestBitOf(term);
    }

    /** Of sums of equal terms, given as their products with the count. */
    public static RangedMatrix ofRepeated(RangedMatrix terms, RangedMatrix products, Matrix result) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int cell = 0; cell < products.size(); cell++) {
            Range product = products.full().get(cell);
            boolean exact = !product.isOpen() && repeatsExactly(terms.value().values()[cell], product.low());
            ranges.full(cell, exact ? product : product.widened(MOST_PLACES * PLACE));
            ranges.kink(cell, products.kink().get(cell));
        }
        return ranges.build();
    }

    private static double finestBitOf(double term) {
        return Math.ulp(term) * Long.lowestOneBit(Double.doubleToRawLongBits(term) | (1L << 52));
    }

    private static void sum(RangedMatrix input, int from, int to, double value, RangedMatrix.Builder ranges, int at) {
        Terms terms = new Terms();
        double full = 0;
        double kink = 0;
        for (int cell = from; cell < to; cell++) {
            terms.add(input, cell);
            full += input.full().get(cell).radiusAbout(input.value().values()[cell]);
            kink += input.kink().get(cell).radiusAbout(input.value().values()[cell]);
        }
        boolean anyOrder = full == 0 && (terms.count <= 2 || terms.size < 0x1p53 * terms.finestBit);
        full += anyOrder || terms.count < 2 ? 0 : rounding(terms.count, terms.size);
        if (!terms.surelyNaN) {
            boolean overflows = Double.isInfinite(terms.size + full)
                    && ((terms.isMixed() && terms.count > 2)
                            || isOpenTermByTerm(to - from, term -> input.full().get(from + term)));
            set(ranges, at, value, full, kink, terms.unbounded || overflows, !terms.negative);
        }
    }

    private static void product(
            RangedMatrix input, int from, int to, double value, RangedMatrix.Builder ranges, int at) {
        Range full = Range.of(1);
        Range kink = full;
        boolean whole = Math.abs(value) < 0x1p53;
        for (int cell = from; cell < to; cell++) {
            Range factor = input.full().get(cell);
            boolean bends = CellRules.bends(BinaryOp.MULTIPLY, full, factor);
            full = CellRules.of(BinaryOp.MULTIPLY, full, factor);
            kink = bends || full.isUnbounded()
                    ? full
                    : CellRules.of(BinaryOp.MULTIPLY, kink, input.kink().get(cell));
            whole &= !factor.isOpen() && factor.low() == Math.rint(factor.low());
        }
        ranges.full(at, whole || to - from <= 2 ? full : full.widened(rounding(to - from, 1)));
        ranges.kink(at, kink);
    }

    private static void extreme(
            BinaryOp function,
            RangedMatrix input,
            int from,
            int to,
            double value,
            RangedMatrix.Builder ranges,
            int at) {
        if (input.isExact()) {
            return;
        }
        Range full = input.full().get(from);
        Range kink = input.kink().get(from);
        for (int cell = from + 1; cell < to; cell++) {
            full = CellRules.of(function, full, input.full().get(cell));
            kink = CellRules.of(function, kink, input.kink().get(cell));
        }
        boolean contested = full.isUnbounded();
        for (int cell = from; cell < to; cell++) {
            contested |= input.value().values()[cell] != value
                    && input.full().get(cell).meets(full);
        }
        ranges.full(at, full);
        ranges.kink(at, contested ? full : kink);
        ranges.name(at, nameOfWinner(input, from, to, full));
    }

    /** That of the cells which may be the extreme, if they are all one value. */
    private static double nameOfWinner(RangedMatrix input, int from, int to, Range extreme) {
        int winner = -1;
        for (int cell = from; cell < to; cell++) {
            if (input.full().get(cell).meets(extreme)) {
                if (winner >= 0 && !input.isSame(cell, input, winner)) {
                    return CellNames.NONE;
                }
                winner = cell;
            }
        }
        return winner < 0 ? CellNames.NONE : input.name(winner);
    }

    /** The positions that may hold the extreme, given the one that does here. They count from 1. */
    private static Range rivals(RangedMatrix input, int from, int to, int position) {
        Range positions = Range.of(position);
        int winner = from + Math.clamp(position - 1, 0, to - from - 1);
        Range best = input.full().get(winner);
        for (int cell = from; cell < to; cell++) {
            Range other = input.full().get(cell);
            if ((best.isOpen() || other.isOpen()) && best.meets(other) && !input.isSame(cell, input, winner)) {
                positions = positions.with(cell - from + 1);
            }
        }
        return positions;
    }

    public static RangedMatrix ofProduct(RangedMatrix left, RangedMatrix right, Matrix result) {
        RangedMatrix columns = right.rearranged(Matrix::transpose);
        Terms[] across = termsOfRows(left);
        Terms[] down = termsOfRows(columns);
        Matrix leftSizes = left.sizes();
        Matrix rightSizes = right.sizes();
        double[] sizes = Products.times(leftSizes, rightSizes).values();
        double[] full = spread(left, left.full(), leftSizes, right, right.full(), rightSizes);
        double[] kink = spread(left, left.kink(), leftSizes, right, right.kink(), rightSizes);
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        for (int cell = 0; cell < sizes.length; cell++) {
            int row = cell / result.cols();
            int col = cell % result.cols();
            Terms x = across[row];
            Terms y = down[col];
            int count = Math.min(x.count, y.count);
            // Two terms have one order, and fusing changes nothing if neither product is rounded.
            boolean exactPair = count == 2 && (x.onlyScales || y.onlyScales) && SafeRange.contains(sizes[cell]);
            boolean anyOrder =
                    full[cell] == 0 && (count <= 1 || exactPair || sizes[cell] < 0x1p53 * x.finestBit * y.finestBit);
            boolean neverNegative = (!x.negative && !y.negative) || (row == col && areSame(left, columns, row));
            double radius = full[cell] + (anyOrder ? 0 : rounding(count, sizes[cell]));
            // The spread of terms that underflow does so too.
            boolean underflows =
                    x.finestBit * y.finestBit < Double.MIN_NORMAL || (radius > 0 && radius < Double.MIN_NORMAL);
            radius += (x.open || y.open) && underflows ? 2 * count * Double.MIN_VALUE : 0;
            // Where terms of both signs overflow, their order decides the result.
            boolean clash = Double.isInfinite(sizes[cell] + full[cell])
                    && count > 1
                    && !neverNegative
                    && (x.isMixed() || y.isMixed())
                    && (full[cell] != 0 || isHugeBothWays(left.value(), row, right.value(), col));
            if (!x.surelyNaN && !y.surelyNaN) {
                int inner = left.cols();
                boolean lost = (x.open || y.open)
                        && !Double.isFinite(result.values()[cell] + sizes[cell] + full[cell])
                        && isOpenTermByTerm(
                                inner,
                                at -> CellRules.of(
                                        BinaryOp.MULTIPLY,
                                        left.full().get(row * inner + at),
                                        columns.full().get(col * inner + at)));
                set(
                        ranges,
                        cell,
                        result.values()[cell],
                        radius,
                        kink[cell],
                        x.unbounded || y.unbounded || clash || lost,
                        neverNegative);
            }
        }
        return ranges.build();
    }

    /**
     * For a sum near or beyond the largest double, where a radius says nothing: whether the terms' own ranges leave it open.
     * Zero may meet an infinity in one engine only, or a term may overflow there.
     */
    private static boolean isOpenTermByTerm(int terms, IntFunction<Range> term) {
        Range sum = Range.of(0);
        for (int at = 0; at < terms; at++) {
            sum = CellRules.of(BinaryOp.ADD, sum, term.apply(at));
        }
        return sum.isUnbounded();
    }

    private static boolean isHugeBothWays(Matrix left, int row, Matrix right, int col) {
        DoubleSummaryStatistics terms = IntStream.range(0, left.cols())
                .mapToDouble(i -> left.get(row, i) * right.get(i, col))
                .summaryStatistics();
        return !(Math.min(terms.getMax(), -terms.getMin()) < SafeRange.LARGEST);
    }

    /** Whether the product of these two rows is a sum of squares. */
    private static boolean areSame(RangedMatrix left, RangedMatrix columns, int row) {
        int from = row * left.cols();
        int to = from + left.cols();
        return Arrays.equals(left.full().low(), from, to, columns.full().low(), from, to)
                && Arrays.equals(left.full().high(), from, to, columns.full().high(), from, to);
    }

    /** What the factors' ranges alone do to each cell of their product. */
    private static double[] spread(
            RangedMatrix left,
            RangedMatrix.Ends leftEnds,
            Matrix leftSizes,
            RangedMatrix right,
            RangedMatrix.Ends rightEnds,
            Matrix rightSizes) {
        Matrix spread = Matrix.filled(left.rows(), right.cols(), 0);
        Matrix reach = rightSizes;
        if (!rightEnds.arePoints()) {
            Matrix radii = right.radii(rightEnds);
            spread = Products.times(leftSizes, radii);
            reach = Cellwise.zip(BinaryOp.ADD, rightSizes, radii);
        }
        return leftEnds.arePoints()
                ? spread.values()
                : Cellwise.zip(BinaryOp.ADD, spread, Products.times(left.radii(leftEnds), reach))
                        .values();
    }

    private static Terms[] termsOfRows(RangedMatrix matrix) {
        Terms[] rows = new Terms[matrix.rows()];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = new Terms();
            for (int cell = row * matrix.cols(); cell < (row + 1) * matrix.cols(); cell++) {
                rows[row].add(matrix, cell);
            }
        }
        return rows;
    }

    private static double rounding(int terms, double size) {
        return Math.min(terms, MOST_PLACES)
                * PLACE
                * (size == 0 ? 0 : Math.clamp(size, Double.MIN_NORMAL, Double.MAX_VALUE));
    }

    private static void set(
            RangedMatrix.Builder ranges,
            int cell,
            double value,
            double full,
            double kink,
            boolean unbounded,
            boolean neverNegative) {
        if (unbounded || (Double.isFinite(value) && !(full < Double.POSITIVE_INFINITY))) {
            ranges.both(cell, Range.ANYTHING);
        } else if (Double.isFinite(value)) {
            double least = neverNegative ? 0 : Double.NEGATIVE_INFINITY;
            // The radius has itself been rounded.
            double reach = full * (1 + MOST_PLACES * PLACE);
            ranges.full(cell, new Range(Math.max(least, value - reach), value + reach));
            ranges.kink(cell, new Range(Math.max(least, value - kink), value + kink));
        }
    }

    /** What some cells are like, as terms of a sum. */
    private static final class Terms {
        int count;
        double size;
        double finestBit = Double.POSITIVE_INFINITY;

        /** Whether all are zeros or powers of two. */
        boolean onlyScales = true;

        boolean negative;
        boolean positive;
        boolean open;
        boolean unbounded;
        boolean surelyNaN;

        boolean isMixed() {
            return negative && positive;
        }

        void add(RangedMatrix matrix, int cell) {
            double term = matrix.value().values()[cell];
            Range range = matrix.full().get(cell);
            negative |= range.low() < 0;
            positive |= range.high() > 0;
            open |= range.isOpen();
            unbounded |= range.isUnbounded();
            surelyNaN |= range.isNaN();
            count += range.isPossiblyTrue() ? 1 : 0;
            if (term != 0 && Double.isFinite(term)) {
                size += Math.abs(term);
                double bit = finestBitOf(term);
                onlyScales &= bit == Math.abs(term);
                finestBit = bit < finestBit ? bit : finestBit;
            }
        }
    }
}
