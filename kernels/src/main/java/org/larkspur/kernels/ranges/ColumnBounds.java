package org.larkspur.kernels.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * Bounds the linear steps of a {@link RangeCheck} once for each column, without reading a row. For {@code (X - m) / s} that
 * is how large a cell can be, and how far the ranges of {@code m} and {@code s} can move it. Such a step has no kink.
 *
 * <p>Gaps, fills and clamps are bounded too, for the rows in which none of their {@link #doubtsOf} holds. A cell that is NaN is so
 * in every engine, and needs no bound.
 */
public final class ColumnBounds {
    private static final double PLACE = Math.ulp(1.0);

    /** Those of the range that a product is given row by row, and twice as many for the value that it is put around. */
    private static final int PLACES_OF_A_PRODUCT = 3 * SumRanges.MOST_PLACES;

    private static final Bound NONE = new Bound(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** A range that {@link Range#isNoise} lies within so many radii of zero. */
    private static final double RADII_OF_NOISE = 2 + 2 / Range.BENT;

    /** Kinks that add up to no more than this share of a sum's allowance are passed over. */
    private static final double NEGLIGIBLE = 0x1p-8;

    /** A cell is near a clamp's bound within at least this share of its column's size. So jobs that clamp alike have one doubt. */
    private static final int EXPONENT_OF_NEAR = -40;

    /**
     * @param size no less than the magnitudes of all that is added up to make a cell, in any engine
     * @param kink the most that a product of two cells which are mere rounding adds to one
     */
    private record Bound(double size, double radius, double kink) {
        Bound(double size, double radius) {
            this(size, radius, 0);
        }

        Bound or(Bound other) {
            return new Bound(Math.max(size, other.size), Math.max(radius, other.radius));
        }

        /** Two engines round the same operands alike, and others a place apart. */
        static Bound rounded(double size, double radius) {
            return new Bound(size, radius == 0 ? 0 : radius + 2 * PLACE * size + Double.MIN_NORMAL);
        }
    }

    /** @param largest the greatest magnitude of its finite cells */
    public record Column(double largest, boolean allFinite) {}

    private final RangeCheck check;
    private final long rows;
    private final Function<RowOp.Source, List<Column>> columns;
    private final List<RangeCheck.Step> steps;
    private final List<RowExpr> nodes;
    private final boolean[] rounded;
    private final Bound[][] bounds;

    ColumnBounds(RangeCheck check, long rows, Function<RowOp.Source, List<Column>> columns) {
        this.check = check;
        this.rows = rows;
        this.columns = columns;
        steps = check.steps();
        nodes = check.nodes();
        rounded = check.rounded();
        bounds = new Bound[nodes.size()][];
        for (int at = 0; at < bounds.length; at++) {
            IntFunction<Bound> ofColumn = steps.get(at).hasKink() ? _ -> NONE : ruleFor(at);
            bounds[at] = IntStream.range(0, nodes.get(at).cols())
                    .mapToObj(ofColumn)
                    .map(bound -> bound.size + bound.radius < SafeRange.LARGEST ? bound : NONE)
                    .toArray(Bound[]::new);
        }
    }

    /** For each of a step's columns, how far another engine's cell may be from this one's. Empty if some has no bound. */
    Optional<double[]> radiiOf(int step) {
        return Optional.of(IntStream.range(0, bounds[step].length)
                        .mapToDouble(col -> of(step, col).radius)
                        .toArray())
                .filter(radii -> Arrays.stream(radii).allMatch(Double::isFinite));
    }

    /** Whether an operand of the fragment is bounded, and all the rows' kinks in it are none or negligible. */
    boolean isHarmless(int operand) {
        double[] allowed = check.allowance().values();
        double share = check.fragment() instanceof Fragment.Sums ? NEGLIGIBLE / (double) Math.max(1, rows) : 0;
        return IntStream.range(0, bounds[operand].length)
                .allMatch(col -> Double.isFinite(bounds[operand][col].radius)
                        && bounds[operand][col].kink <= share * allowed[col % allowed.length]);
    }

    /** Expressions that are zero in each row in which a step's bound holds. They look for infinities, and for cells near a clamp's bound. */
    List<RowExpr> doubtsOf(int step) {
        List<RowExpr> doubts = new ArrayList<>();
        BitSet[] used = new BitSet[step + 1];
        Arrays.setAll(used, _ -> new BitSet());
        used[step].set(0, bounds[step].length);
        for (int at = step; at >= 0; at--) {
            if (used[at].isEmpty()) {
                continue;
            }
            RowExpr node = nodes.get(at);
            for (int input : steps.get(at).inputs()) {
                if (node.op() instanceof RowOp.Select(int[] chosen)) {
                    used[at].stream().forEach(col -> used[input].set(chosen[col]));
                } else if (rounded[at] || !node.op().isLogical()) {
                    used[input].set(0, bounds[input].length);
                }
            }
            if (node.op() instanceof RowOp.Source source) {
                List<Column> stored = columns.apply(source);
                int[] open = used[at].stream()
                        .filter(col -> !stored.get(col).allFinite)
                        .toArray();
                if (open.length > 0) {
                    doubts.add(node.select(open)
                            .map(UnaryOp.ABS)
                            .zip(BinaryOp.GREATER, RowExpr.constant(Double.MAX_VALUE)));
                }
            } else if (rounded[at] && node.op() instanceof RowOp.Binary(BinaryOp function) && clamps(function)) {
                doubts.add(node.input(0)
                        .zip(BinaryOp.SUBTRACT, node.input(1))
                        .map(UnaryOp.ABS)
                        .zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(nearness(at))));
            }
        }
        return doubts;
    }

    private static boolean clamps(BinaryOp function) {
        return function == BinaryOp.MIN || function == BinaryOp.MAX;
    }

    /** For each column of a clamp, a power of two that is well beyond the radii of both its sides. Exact sides are never near. */
    private Matrix nearness(int clamp) {
        return Matrix.row(Arrays.stream(bounds[clamp])
                .mapToDouble(bound -> bound.radius == 0
                        ? -1
                        : Math.scalb(
                                1.0,
                                Math.max(
                                        Math.getExponent(bound.size) + EXPONENT_OF_NEAR,
                                        Math.getExponent(bound.radius) + 3)))
                .toArray());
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

    private IntFunction<Bound> ruleFor(int at) {
        List<Integer> inputs = steps.get(at).inputs();
        RowOp op = nodes.get(at).op();
        if (op.isLogical() && !rounded[at]) {
            return _ -> new Bound(1, 0);
        }
        return switch (op) {
            case RowOp.Source source -> {
                List<Column> stored = columns.apply(source);
                yield col -> new Bound(stored.get(col).largest, 0);
            }
            case RowOp.Constant(Matrix row) -> col -> ofBroadcast(at, row, col);
            case RowOp.Select(int[] chosen) -> col -> of(inputs.getFirst(), chosen[col]);
            case RowOp.Concat _ ->
                inputs.stream().flatMap(input -> Arrays.stream(bounds[input])).toList()::get;
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> col -> of(inputs.getFirst(), col);
            case RowOp.Binary(BinaryOp function) ->
                col -> ofBinary(at, function, inputs.getFirst(), inputs.getLast(), col);
            case RowOp.Product(Matrix factor) -> col -> ofProduct(at, inputs.getFirst(), factor, col);
            case RowOp.Choose _
            when !rounded[inputs.getFirst()] -> col -> of(inputs.get(1), col).or(of(inputs.get(2), col));
            default -> _ -> NONE;
        };
    }

    private Bound of(int step, int col) {
        Bound bound = withAnyKink(step, col);
        return bound.kink == 0 ? bound : NONE;
    }

    /** A single column stands for all. */
    private Bound withAnyKink(int step, int col) {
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

    private Bound ofBinary(int at, BinaryOp function, int left, int right, int col) {
        Bound x = of(left, col);
        Bound y = of(right, col);
        if (function.adds()) {
            return Bound.rounded(x.size + y.size, x.radius + y.radius);
        } else if (function == BinaryOp.MULTIPLY) {
            Bound found = product(withAnyKink(left, col), withAnyKink(right, col));
            double noise = 2 * RADII_OF_NOISE * x.radius * RADII_OF_NOISE * y.radius + Double.MIN_NORMAL;
            return hasDigits(left, col) || hasDigits(right, col) ? found : new Bound(found.size, found.radius, noise);
        } else if (function == BinaryOp.POWER && !rounded[right] && RangeCheck.isSquare(nodes.get(at))) {
            return ofBinary(at, BinaryOp.MULTIPLY, left, left, col);
        } else if (clamps(function) && (!rounded[at] || nodes.get(at).cols() >= RangedRecipe.FEWEST_COLUMNS_BOUNDED)) {
            return x.or(y);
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
        Bound found = Bound.rounded(x.size * y.size, x.radius + y.radius == 0 ? 0 : radius + Double.MIN_NORMAL);
        return new Bound(found.size, found.radius, 2 * (x.kink * y.size + x.size * y.kink));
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
