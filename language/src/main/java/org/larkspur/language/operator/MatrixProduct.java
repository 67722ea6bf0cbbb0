package org.larkspur.language.operator;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Products;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Diagonal;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.OuterProduct;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Selection;
import org.larkspur.language.value.Tall;
import org.larkspur.language.value.Value;

/**
 * {@code %*%}. A product along the rows of a value at the sites is an aggregate; one along its columns stays there.
 *
 * <p>A diagonal factor is sparse, as in SystemDS: its zeros multiply nothing, so a NaN stays in its own row or column.
 * An {@link OuterProduct} is multiplied from the other end, which only the accuracy check can vouch for.
 */
public final class MatrixProduct {
    private static final String NAME = "%*%";
    private static final double WORK_OF_A_TERM = 0.25;

    private MatrixProduct() {}

    /** A diagonal or a selection goes first, since a product with one is some cheaper operation. */
    public static Value times(Graph graph, Value left, Value right) {
        if (left instanceof Diagonal(Rows weights) && right instanceof Tall tall && !tall.transposed()) {
            return Elementwise.binary(graph, BinaryOp.MULTIPLY, weights, tall);
        }
        if (left instanceof Diagonal(Central weights) && right instanceof Central x && x.rows() == weights.rows()) {
            return Elementwise.central(graph, BinaryOp.MULTIPLY, x, weights);
        }
        if (right instanceof Diagonal(Central weights) && left instanceof Central x && x.cols() == weights.rows()) {
            return Elementwise.central(graph, BinaryOp.MULTIPLY, x, Shapes.transpose(graph, weights));
        }
        if (left instanceof Selection(Value weights)) {
            return Filters.keepRows(graph, times(graph, new Diagonal(weights), right), Optional.of(weights), true);
        }
        if (right instanceof Diagonal(Rows weights) && left instanceof Tall tall && tall.transposed()) {
            return Elementwise.binary(graph, BinaryOp.MULTIPLY, tall, weights.turned());
        }
        return withoutDiagonals(graph, left, right);
    }

    private static Value withoutDiagonals(Graph graph, Value left, Value right) {
        if (left instanceof OuterProduct pairing && right instanceof Tall tall && !tall.transposed()) {
            return times(graph, pairing.left(), times(graph, pairing.right().turned(), tall));
        }
        if (right instanceof OuterProduct pairing && left instanceof Tall tall && tall.transposed()) {
            return times(
                    graph, times(graph, tall, pairing.left()), pairing.right().turned());
        }
        if (left instanceof Rows x
                && right instanceof Rows y
                && !x.transposed()
                && y.transposed()
                && x.width() == y.width()) {
            return new OuterProduct(x, y.turned(), graph.line());
        }
        if (left instanceof Rows rows) {
            return rows.transposed() ? cross(graph, rows.turned(), right) : project(graph, rows, right);
        }
        if (right instanceof Rows rows) {
            return rows.transposed()
                    ? project(graph, rows.turned(), Shapes.transpose(graph, left))
                            .turned()
                    : cross(graph, Shapes.transpose(graph, left), rows);
        }
        return withoutRows(graph, left, right);
    }

    private static Value withoutRows(Graph graph, Value left, Value right) {
        if (left instanceof Filled filled && !filled.transposed()) {
            return filled.with(central(graph, filled.row(), Shapes.central(graph, right, NAME)));
        }
        if (right instanceof Filled filled && filled.transposed()) {
            return Shapes.transpose(graph, times(graph, filled.turned(), Shapes.transpose(graph, left)));
        }
        if (left instanceof Filled x && right instanceof Filled y && Shapes.haveOneHeight(graph, x, y)) {
            Central once = central(graph, Shapes.transpose(graph, x.row()), y.row());
            Central products = Elementwise.central(graph, BinaryOp.MULTIPLY, once, x.height());
            return Shapes.unlessEmpty(graph, x, Reductions.repeated(graph, once, products), 0);
        }
        return central(graph, Shapes.central(graph, left, NAME), Shapes.central(graph, right, NAME));
    }

    private static Rows project(Graph graph, Rows left, Value right) {
        if (right instanceof Rows) {
            throw Errors.shapes(NAME, left, right);
        }
        Central factor = Shapes.central(graph, right, NAME);
        if (factor.rows() != left.width()) {
            throw Errors.shapes(NAME, left, right);
        }
        Optional<Central> scales = graph.diagonalOf(factor);
        if (scales.isPresent()) {
            return (Rows) Elementwise.binary(graph, BinaryOp.MULTIPLY, left, Shapes.transpose(graph, scales.get()));
        }
        Lazy<RowExpr> input = left.columns().expr(graph);
        Supplier<RowExpr> recipe = () -> input.get().times(graph.broadcast(factor));
        return left.with(Columns.of(graph, factor.cols(), recipe, input, factor.cells()));
    }

    /** {@code t(left) %*% right}, of which at least one is at the sites. */
    private static Central cross(Graph graph, Value left, Value right) {
        Alignment alignment = Alignment.of(graph, NAME, List.of(left, right)).orElseThrow();
        if (right instanceof Rows rows && rows.transposed()) {
            throw Errors.shapes(NAME, Shapes.transpose(graph, left), right);
        }
        Columns x = alignment.columns(left);
        Columns y = alignment.columns(right);
        Lazy<RowExpr> first = x.expr(graph);
        Lazy<RowExpr> second = y.expr(graph);
        Function<Cohort, Fragment> fragment = cohort -> new Fragment.Cross(cohort, first.get(), second.get());
        return alignment.leader().set().aggregate(graph, x.count(), y.count(), fragment, List.of(first, second));
    }

    private static Central central(Graph graph, Central left, Central right) {
        if (left.cols() != right.rows()) {
            throw Errors.shapes(NAME, left, right);
        }
        Optional<Central> scaled = graph.diagonalOf(right)
                .map(scales -> Elementwise.central(graph, BinaryOp.MULTIPLY, left, Shapes.transpose(graph, scales)))
                .or(() -> graph.diagonalOf(left)
                        .map(scales -> Elementwise.central(graph, BinaryOp.MULTIPLY, right, scales)));
        if (scaled.isPresent()) {
            return scaled.get().as(Central.Type.MATRIX);
        }
        int line = graph.line();
        Supplier<Matrix> recipe = () -> {
            graph.meter().work(WORK_OF_A_TERM * left.size() * right.cols());
            Matrix product = Products.times(left.matrix(), right.matrix());
            graph.rounding().passes(line, NAME, product);
            return Disturbance.product(graph.rounding(), left.matrix(), right.matrix(), product);
        };
        return graph.matrix(NAME, left.rows(), right.cols(), RangeRules.product(recipe), left, right);
    }
}
