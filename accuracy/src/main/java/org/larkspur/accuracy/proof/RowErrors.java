package org.larkspur.accuracy.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.loops.LogisticModel;
import org.larkspur.planner.rewrite.RowMemo;

/** Bounds the error of each column of a recipe, in any row, from the radii of its central values. It sees no row. */
final class RowErrors {
    private static final double OF_A_FUNCTION = 4 * Norms.PLACE;

    /** Java's logarithm is specified to one last place, also in its vector form. */
    private static final double OF_A_LOGARITHM = Norms.PLACE;

    static final double MOST_RELATIVE = 0x1p-20;

    private final SentValues sent;
    private final DoubleUnaryOperator radii;
    private final RowMemo<List<Cell>> memo = new RowMemo<>(this::ofStep);
    private final List<Matrix> factors = new ArrayList<>();

    /**
     * A cell x is within {@code absolute + relative * |x|} of its exact value. With neither, every engine has the same bits there.
     *
     * @param size bounds |x|, and is infinite for a dataset's cell
     * @param whole whether it is a small whole number
     * @param common the part of the relative error that is one factor in all rows, as that of a column's deviation is
     * @param shift the part of the absolute error that is the same in all rows, as that of a column's mean is
     * @param fixed whether the cell itself is the same in all rows, and as large as its size
     */
    record Cell(
            double absolute, double relative, double size, boolean whole, double common, double shift, boolean fixed) {
        static final Cell DATA = new Cell(0, 0, Double.POSITIVE_INFINITY, false);
        static final Cell FLAG = new Cell(0, 0, 1, true);
        static final Cell OF_A_LIBRARY = new Cell(0, OF_A_FUNCTION, Double.POSITIVE_INFINITY, false);
        static final Cell LOGARITHM = new Cell(0, OF_A_LOGARITHM, Double.POSITIVE_INFINITY, false);
        static final Cell UNKNOWN = new Cell(Double.POSITIVE_INFINITY, 0, Double.POSITIVE_INFINITY, false);

        Cell(double absolute, double relative, double size, boolean whole) {
            this(absolute, relative, size, whole, 0, 0, false);
        }

        static Cell of(double value, double radius) {
            double size = Math.abs(value);
            if (radius == 0) {
                return new Cell(
                        0, 0, Double.isNaN(size) ? 0 : size, size == Math.rint(size) && size < 0x1p20, 0, 0, true);
            }
            return radius < MOST_RELATIVE * size
                    ? new Cell(0, radius / size, size, false, radius / size, 0, true)
                    : new Cell(radius, 0, size, false, 0, 0, true);
        }

        boolean isExact() {
            return absolute == 0 && relative == 0;
        }

        double radius() {
            return absolute + times(relative, size);
        }
    }

    RowErrors(SentValues sent) {
        this(sent, sent::radiusOf);
    }

    private RowErrors(SentValues sent, DoubleUnaryOperator radii) {
        this.sent = sent;
        this.radii = radii;
    }

    /** For the recipes of one aggregate. A later value with the same bits, as a filled column's mean has, may then be wider. */
    static RowErrors forOneUse(SentValues sent) {
        return new RowErrors(sent, sent::radiusSoFar);
    }

    List<Cell> of(RowExpr recipe) {
        return memo.of(recipe);
    }

    /** Of a model's columns. A mask of them all leaves their errors as they are, and makes their fixed column its own. */
    List<Cell> ofDesign(RowExpr design) {
        for (int at = 0; at < 2 && design.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY)); at++) {
            if (of(design.input(at)).equals(List.of(Cell.FLAG))) {
                return ofDesign(design.input(1 - at));
            }
        }
        return of(design);
    }

    void requireCovered(LogisticModel model) {
        Unproved.unless(
                Stream.concat(model.cohort().filters().stream(), Stream.of(model.label()))
                        .allMatch(column -> of(column).getFirst().isExact()),
                "its cohort or its label rests on a rounded value");
        boolean bounded = Stream.of(model.weight(), model.offset())
                        .allMatch(column -> of(column).getFirst().absolute == 0)
                && Stream.of(model.design(), model.weight(), model.offset())
                        .flatMap(columns -> of(columns).stream())
                        .allMatch(cell -> Double.isFinite(cell.absolute) && cell.relative < MOST_RELATIVE);
        Unproved.unless(
                bounded,
                "its columns, weights or offset change with the loop, or have a rounding that cannot be bounded");
    }

    /** A later turn may have put a value of the loop where the first had a constant with the same bits. */
    void requireStillFixed() {
        Unproved.unless(factors.stream().noneMatch(sent::restsOnLoop), "its columns change with the loop");
    }

    private List<Cell> ofStep(RowExpr node, List<List<Cell>> inputs) {
        if (node.op() instanceof RowOp.Concat) {
            return inputs.stream().flatMap(List::stream).toList();
        } else if (node.op() instanceof RowOp.Product(Matrix factor)) {
            factors.add(factor);
        }
        return IntStream.range(0, node.cols())
                .mapToObj(col -> ofColumn(node, inputs, col))
                .map(cell -> cell.relative < MOST_RELATIVE && Double.isFinite(cell.absolute) ? cell : Cell.UNKNOWN)
                .toList();
    }

    private Cell ofColumn(RowExpr node, List<List<Cell>> inputs, int col) {
        IntFunction<Cell> input = at -> inputs.get(at).get(inputs.get(at).size() == 1 ? 0 : col);
        return switch (node.op()) {
            case RowOp.Source _, RowOp.RandomFold _ -> Cell.DATA;
            case RowOp.HeldBy _ -> Cell.FLAG;
            case RowOp.Constant(Matrix row) -> constant(row.get(0, col));
            case RowOp.Select(int[] columns) -> inputs.getFirst().get(columns[col]);
            case RowOp.Unary(UnaryOp function) -> unary(function, input.apply(0));
            case RowOp.Binary(BinaryOp function) -> binary(node, col, function, input.apply(0), input.apply(1));
            case RowOp.Choose _ -> input.apply(0).isExact() ? either(input.apply(1), input.apply(2)) : Cell.UNKNOWN;
            case RowOp.Product(Matrix factor) -> total(inputs.getFirst(), row -> constant(factor.get(row, col)));
            case RowOp.Fold(RowFold function) when function == RowFold.SUM -> total(inputs.getFirst(), _ -> Cell.FLAG);
            case RowOp.Fold(RowFold function) ->
                function != RowFold.PRODUCT && inputs.getFirst().stream().allMatch(Cell::isExact)
                        ? Cell.DATA
                        : Cell.UNKNOWN;
            case RowOp.Concat _, RowOp.Perturbed _, RowOp.Keep _, RowOp.Recall _ -> Cell.UNKNOWN;
        };
    }

    private Cell constant(double value) {
        return Cell.of(value, radii.applyAsDouble(value));
    }

    private static Cell unary(UnaryOp function, Cell input) {
        if (function == UnaryOp.NEGATE) {
            return input;
        } else if (function == UnaryOp.ABS) {
            return either(input, input);
        } else if (!input.isExact()) {
            return Cell.UNKNOWN;
        } else if (function == UnaryOp.LOG) {
            return Cell.LOGARITHM;
        }
        return function.isLogical() ? Cell.FLAG : function.isTranscendental() ? Cell.OF_A_LIBRARY : Cell.DATA;
    }

    private static Cell binary(RowExpr node, int col, BinaryOp function, Cell left, Cell right) {
        boolean exact = left.isExact() && right.isExact();
        return switch (function) {
            case ADD, SUBTRACT -> sum(left, right);
            case MULTIPLY -> product(left, right);
            case DIVIDE -> {
                double size = node.input(1).op() instanceof RowOp.Constant(Matrix row)
                        ? 1 / Math.abs(row.get(0, Math.min(col, row.cols() - 1)))
                        : Double.POSITIVE_INFINITY;
                yield right.absolute == 0
                        ? product(
                                left,
                                new Cell(
                                        0,
                                        right.relative / (1 - right.relative),
                                        size,
                                        false,
                                        right.common,
                                        0,
                                        right.fixed))
                        : Cell.UNKNOWN;
            }
            case POWER ->
                RangeCheck.isSquare(node) && right.isExact()
                        ? product(left, left)
                        : exact ? Cell.OF_A_LIBRARY : Cell.UNKNOWN;
            case MIN, MAX -> either(left, right);
            default -> !exact ? Cell.UNKNOWN : function.isLogical() ? Cell.FLAG : Cell.DATA;
        };
    }

    /** The larger operand is at most the result and the smaller one together. */
    private static Cell sum(Cell left, Cell right) {
        double size = left.size + right.size;
        if (left.isExact() && right.isExact()) {
            return new Cell(0, 0, size, left.whole && right.whole && size < 0x1p40);
        }
        Cell larger = left.size >= right.size ? left : right;
        Cell smaller = left.size >= right.size ? right : left;
        return new Cell(
                left.absolute + right.absolute + times(left.relative + right.relative, Math.min(left.size, right.size)),
                larger.relative + Norms.PLACE,
                size,
                false,
                0,
                left.shift + right.shift + (smaller.fixed ? smaller.radius() : 0),
                false);
    }

    private static Cell product(Cell left, Cell right) {
        double size = times(left.size, right.size);
        if (left.isExact() && right.isExact()) {
            return new Cell(0, 0, size, left.whole && right.whole && size < 0x1p40);
        }
        return new Cell(
                times(left.absolute, right.size * (1 + right.relative))
                        + times(right.absolute, left.size * (1 + left.relative))
                        + left.absolute * right.absolute,
                left.relative + right.relative + left.relative * right.relative + Norms.PLACE,
                size,
                false,
                left.common + right.common,
                right.fixed ? times(left.shift, right.size) : left.fixed ? times(right.shift, left.size) : 0,
                false);
    }

    /** It serves the lesser or greater of two as well, since the ends of a cell's range grow with the cell. */
    private static Cell either(Cell one, Cell other) {
        return new Cell(
                Math.max(one.absolute, other.absolute),
                Math.max(one.relative, other.relative),
                Math.max(one.size, other.size),
                one.whole && other.whole);
    }

    /** Engines add the terms in any order, so it is bounded only if they are, as those of coded levels are. */
    private static Cell total(List<Cell> cells, IntFunction<Cell> weights) {
        List<Cell> terms = IntStream.range(0, cells.size())
                .mapToObj(at -> product(cells.get(at), weights.apply(at)))
                .toList();
        double size = terms.stream().mapToDouble(Cell::size).sum();
        if (terms.size() == 1) {
            return terms.getFirst();
        }
        return terms.stream().allMatch(term -> term.whole && term.isExact()) && size < 0x1p40
                ? new Cell(0, 0, size, true)
                : new Cell(terms.stream().mapToDouble(Cell::radius).sum() + Norms.OF_A_SUM * size, 0, size, false);
    }

    /** No error stays none, however large the cell. */
    private static double times(double one, double other) {
        return one == 0 || other == 0 ? 0 : one * other;
    }
}
