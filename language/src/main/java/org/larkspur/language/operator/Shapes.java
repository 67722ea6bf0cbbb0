package org.larkspur.language.operator;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Diagonal;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.OuterProduct;
import org.larkspur.language.value.Positions;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Selection;
import org.larkspur.language.value.Tall;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** Sizes, transposes, and the way from a symbolic matrix to a central one. */
public final class Shapes {
    /** A pooled script transposes its whole dataset in every iteration. */
    private static final int WORTH_KEEPING = 1 << 20;

    private Shapes() {}

    /** The value as cells at the centre. This is where every attempt to fetch rows from the sites ends. */
    public static Central central(Graph graph, Value value, String operation) {
        return switch (value) {
            case Central central -> central;
            case Filled(Central height, Central row, boolean transposed) -> {
                long rows = (long) graph.need(height).get(0, 0);
                Central all = graph.matrix(
                        "matrix", rows, row.cols(), () -> Cellwise.repeat(row.matrix(), (int) rows, row.cols()), row);
                yield transposed ? transpose(graph, all) : all;
            }
            case Positions(Central last) -> {
                int step = graph.need(last).get(0, 0) < 1 ? -1 : 1;
                long rows = (long) graph.need(height(graph, value)).get(0, 0);
                yield graph.matrix("seq", rows, 1, () -> Cellwise.tabulate((int) rows, 1, (row, _) -> 1 + row * step));
            }
            case Diagonal(Central cells) -> square(graph, cells);
            case Selection(Central cells) ->
                (Central) Filters.keepRows(graph, square(graph, cells), Optional.empty(), true);
            case Rows _, Diagonal _, Selection _ -> throw Errors.releasesRows(operation);
            case OuterProduct pairing ->
                throw Errors.releasesRows("a product of the rows with each other")
                        .at(pairing.line());
            case Text _, Items _ ->
                throw Errors.script(
                        operation + " needs numbers, not " + value.description(), "Check what the variable holds.");
        };
    }

    /** The matrix with these cells on its diagonal, zeros and all. */
    public static Central square(Graph graph, Central diagonal) {
        int size = diagonal.rows();
        Cellwise.Cell cell = (row, col) -> row == col ? diagonal.matrix().get(row, 0) : 0;
        return graph.rememberDiagonal(
                graph.matrix("diag", size, size, () -> Cellwise.tabulate(size, size, cell), diagonal), diagonal);
    }

    public static Central scalar(Graph graph, Value value, String operation) {
        Central central = central(graph, value, operation);
        if (central.size() != 1) {
            throw Errors.script(
                    operation + " needs a scalar, not " + central.description(), "Pick one cell, or aggregate them.");
        }
        return central.isScalar() ? central : central.as(Central.Type.DOUBLE);
    }

    public static Central height(Graph graph, Value value) {
        return switch (value) {
            case Tall tall when tall.transposed() -> Central.integer(tall.width());
            case Rows rows -> rows.set().count(graph);
            case Filled filled -> filled.height();
            case Positions(Central last) -> lengthFromOne(graph, last);
            case Diagonal diagonal -> height(graph, diagonal.weights());
            case OuterProduct pairing -> height(graph, pairing.left());
            case Selection(Rows weights) ->
                weights.set().and(weights.columns().expr(graph)).count(graph);
            case Selection(Value weights) -> height(graph, Filters.keepRows(graph, weights, Optional.empty(), true));
            case Items items -> Central.integer(items.values().size());
            case Central _, Text _ ->
                Central.integer(central(graph, value, "nrow").rows());
        };
    }

    private static Central lengthFromOne(Graph graph, Central last) {
        Discontinuities jumps = Discontinuities.at(graph, last);
        Supplier<Matrix> recipe = () -> {
            if (Double.isNaN(last.number())) {
                throw Errors.script("the range never ends", "Give finite bounds.");
            }
            if (last.type() != Central.Type.INTEGER) {
                jumps.atWholes(last.number());
            }
            return Matrix.scalar(Span.whole(Math.abs(last.number() - 1)) + 1);
        };
        return graph.compute("nrow", Central.Type.INTEGER, 1, 1, recipe, last).discreteIf(true);
    }

    /** What a reduction over a constant matrix's rows gives, or {@code ofNone} in each cell if it turns out to have none. */
    static Central unlessEmpty(Graph graph, Filled filled, Central result, double ofNone) {
        Central height = filled.height();
        Supplier<Matrix> recipe =
                () -> height.number() == 0 ? Matrix.filled(result.rows(), result.cols(), ofNone) : result.matrix();
        return height.isKnown() && height.number() > 0
                ? result
                : new Central(
                        result.type(),
                        result.rows(),
                        result.cols(),
                        graph.derive(recipe, result.cells(), height.cells()));
    }

    /** The result of a function of cells, wherever it is. Whatever uses it fails unless the verdict holds. */
    public static Value provided(Graph graph, Value result, Lazy<Boolean> verdict) {
        return switch (result) {
            case Rows rows -> rows.with(rows.columns().provided(graph, verdict));
            case Filled filled -> filled.with(graph.provided(filled.row(), verdict));
            default -> graph.provided((Central) result, verdict);
        };
    }

    public static Central width(Graph graph, Value value) {
        return switch (value) {
            case Tall tall -> height(graph, tall.turned());
            case Diagonal _ -> height(graph, value);
            case Selection selection -> height(graph, selection.weights());
            case OuterProduct pairing -> height(graph, pairing.right());
            case Positions _, Items _ -> Central.ONE;
            case Central _, Text _ ->
                Central.integer(central(graph, value, "ncol").cols());
        };
    }

    public static Central cellCount(Graph graph, Value value) {
        return Elementwise.central(graph, BinaryOp.MULTIPLY, height(graph, value), width(graph, value));
    }

    public static Value transpose(Graph graph, Value value) {
        return switch (value) {
            case Tall tall -> tall.turned();
            case Diagonal _ -> value;
            case OuterProduct(Rows left, Rows right, int line) -> new OuterProduct(right, left, line);
            case Central _, Positions _, Selection _, Text _, Items _ -> transpose(graph, central(graph, value, "t"));
        };
    }

    public static Central transpose(Graph graph, Central value) {
        if (value.size() == 1 || graph.diagonalOf(value).isPresent()) {
            return value;
        }
        Supplier<Central> turned = () -> graph.matrix(
                "t", value.cols(), value.rows(), () -> value.matrix().transpose(), value);
        return value.size() > WORTH_KEEPING && value.isKnown() ? graph.transposeOf(value, turned) : turned.get();
    }

    /** Whether a matrix of this height had better stay symbolic, in case it meets rows at the sites. */
    public static boolean mayCountBorrowers(Graph graph, Central height) {
        return !height.isKnown()
                || graph.countedBy(height).isPresent()
                || graph.datasets().mayBeBorrowers((long) height.number());
    }

    /** The constant matrix at the height that it has in common with the others among the operands. A single row is repeated. */
    static Filled repeatedToFit(Graph graph, Filled filled, List<Value> operands) {
        Central height = filled.height();
        for (Value operand : operands) {
            if (operand instanceof Filled other && other.height().cells() != height.cells()) {
                height = commonHeight(graph, height, other.height(), () -> Errors.shapes("this", filled, other));
            }
        }
        return new Filled(height, filled.row(), filled.transposed());
    }

    private static Central commonHeight(
            Graph graph, Central one, Central other, Supplier<LarkspurException> otherwise) {
        graph.check(
                () -> one.number() == other.number() || one.number() == 1 || other.number() == 1,
                otherwise,
                one,
                other);
        if (one.isKnown()) {
            return one.number() == 1 ? other : one;
        }
        if (other.isKnown()) {
            return other.number() == 1 ? one : other;
        }
        // The gate lets no count of one row out.
        if (graph.countedBy(one).isPresent() || graph.countedBy(other).isPresent()) {
            return graph.countedBy(one).isPresent() ? one : other;
        }
        Supplier<Matrix> recipe = () -> one.number() == 1 ? other.matrix() : one.matrix();
        return graph.compute("nrow", Central.Type.INTEGER, 1, 1, recipe, one, other)
                .discreteIf(true);
    }

    /** Whether two constant matrices can be combined row by row. Heights that are not known yet are checked later. */
    static boolean haveOneHeight(Graph graph, Filled left, Filled right) {
        Central one = left.height();
        Central other = right.height();
        if (one.isKnown() && other.isKnown()) {
            return one.number() == other.number();
        }
        graph.check(() -> one.number() == other.number(), () -> Errors.shapes("this", left, right), one, other);
        return true;
    }
}
