package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * Bounds the linear steps of a {@link RangeCheck} once for each column, without reading a row. For {@code (X - m) / s} that
 * is how large a cell can be, and how far the ranges of {@code m} and {@code s} can move it. Such a step has no kink.
 */
public final class ColumnBounds {
    private static final double PLACE = Math.ulp(1.0);

    /** Those of the range that a product is given row by row, and twice as many for the value that it is put around. */
    private static final int PLACES_OF_A_PRODUCT = 3 * SumRanges.MOST_PLACES;

    private static final Bound NONE = new Bound(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** @param size no less than the magnitudes of all that is added up to make a cell, in any engine */
    private record Bound(double size, double radius) {
        /** Two engines round the same operands alike, and others a place apart. */
        static Bound rounded(double size, double radius) {
            return new Bound(size, radius == 0 ? 0 : radius + 2 * PLACE * size + Double.MIN_NORMAL);
        }
    }

    private final List<RangeCheck.Step> steps;
    private final List<RowExpr> nodes;
    private final boolean[] rounded;
    private final Bound[][] bounds;

    /** @param sizes the largest magnitude in each of a dataset's columns; infinite for one with a cell that is not finite */
    public ColumnBounds(RangeCheck check, Function<RowOp.Source, double[]> sizes) {
        steps = check.steps();
        nodes = check.nodes();
        rounded = check.rounded();
        bounds = new Bound[nodes.size()][];
        for (int at = 0; at < bounds.length; at++) {
            IntFunction<Bound> ofColumn = steps.get(at).hasKink() ? _ -> NONE : ruleFor(at, sizes);
            bounds[at] = IntStream.range(0, nodes.get(at).cols())
                    .mapToObj(ofColumn)
                    .map(bound -> bound.size + bound.radius < SafeRange.LARGEST ? bound : NONE)
                    .toArray(Bound[]::new);
        }
    }

    /** For each of a step's columns, how far another engine's cell may be from this one's. Empty if some has no bound. */
    Optional<double[]> radiiOf(int step) {
        return Optional.of(
                        Arrays.stream(bounds[step]).mapToDouble(Bound::radius).toArray())
                .filter(radii -> Arrays.stream(radii).allMatch(Double::isFinite));
    }

    /** Cells that tie for a row's extreme make no kink. But bounded products are rounded otherwise, and may tie where the script's do not. */
    static boolean hasRivals(RowExpr node, RangedMatrix cells, RangedMatrix result) {
        return node.op() instanceof RowOp.Fold(RowFold function)
                && (function == RowFold.MIN || function == RowFold.MAX)
                && IntStream.range(0, result.size())
                        .anyMatch(row -> result.full().get(row).isOpen()
                                && IntStream.range(row * cells.cols(), (row + 1) * cells.cols())
                                                .filter(cell -> cells.full()
                                                        .get(cell)
                                                        .meets(result.full().get(row)))
                                                .count()
                                        > 1);
    }

    private IntFunction<Bound> ruleFor(int at, Function<RowOp.Source, double[]> sizes) {
        List<Integer> inputs = steps.get(at).inputs();
        RowOp op = nodes.get(at).op();
        if (op.isLogical() && !rounded[at]) {
            return _ -> new Bound(1, 0);
        }
        return switch (op) {
            case RowOp.Source source -> {
                double[] largest = sizes.apply(source);
                yield col -> new Bound(largest[col], 0);
            }
            case RowOp.Constant(Matrix row) -> col -> ofBroadcast(at, row, col);
            case RowOp.Select(int[] columns) -> col -> of(inputs.getFirst(), columns[col]);
            case RowOp.Concat _ ->
                inputs.stream().flatMap(input -> Arrays.stream(bounds[input])).toList()::get;
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> col -> of(inputs.getFirst(), col);
            case RowOp.Binary(BinaryOp function) -> col -> ofBinary(function, inputs.getFirst(), inputs.getLast(), col);
            case RowOp.Product(Matrix factor) -> col -> ofProduct(at, inputs.getFirst(), factor, col);
            default -> _ -> NONE;
        };
    }

    /** A single column stands for all. */
    private Bound of(int step, int col) {
        return bounds[step][bounds[step].length == 1 ? 0 : col];
    }

    private Range rangeOf(int step, Matrix broadcast, int cell) {
        Matrix ends = steps.get(step).ends();
        Range point = Range.of(broadcast.values()[cell]);
        return ends.rows() == 0 ? point : point.with(ends.get(0, cell)).with(ends.get(1, cell));
    }

    private Bound ofBroadcast(int step, Matrix broadcast, int cell) {
        Range range = rangeOf(step, broadcast, cell);
        return new Bound(range.size(), range.width());
    }

    private Bound ofBinary(BinaryOp function, int left, int right, int col) {
        Bound x = of(left, col);
        Bound y = of(right, col);
        if (function.adds()) {
            return Bound.rounded(x.size + y.size, x.radius + y.radius);
        } else if (function == BinaryOp.MULTIPLY && (hasDigits(left, col) || hasDigits(right, col))) {
            return product(x, y);
        } else if (function == BinaryOp.DIVIDE
                && nodes.get(right).op() instanceof RowOp.Constant(Matrix row)
                && hasDigits(right, col)) {
            Range divisor = rangeOf(right, row, row.cols() == 1 ? 0 : col);
            double least = Math.min(Math.abs(divisor.low()), Math.abs(divisor.high()));
            return product(x, new Bound(1 / least, y.radius / least / least));
        }
        return NONE;
    }

    private static Bound product(Bound x, Bound y) {
        double radius = x.radius * y.size + x.size * y.radius;
        return Bound.rounded(x.size * y.size, x.radius + y.radius == 0 ? 0 : radius + Double.MIN_NORMAL);
    }

    /** Whether no cell of the column is mere rounding. A product of two that are has a kink, as has a quotient by one. */
    private boolean hasDigits(int step, int col) {
        return of(step, col).radius == 0
                || (nodes.get(step).op() instanceof RowOp.Constant(Matrix row)
                        && Double.isFinite(of(step, col).radius)
                        && !rangeOf(step, row, row.cols() == 1 ? 0 : col).isNoise());
    }

    private Bound ofProduct(int step, int input, Matrix factor, int col) {
        double size = 0;
        double radius = 0;
        for (int row = 0; row < factor.rows(); row++) {
            Bound term = product(of(input, row), ofBroadcast(step, factor, row * factor.cols() + col));
            size += term.size;
            radius += term.radius;
        }
        return new Bound(size, rounded[step] ? radius + PLACES_OF_A_PRODUCT * PLACE * size + Double.MIN_NORMAL : 0);
    }
}
