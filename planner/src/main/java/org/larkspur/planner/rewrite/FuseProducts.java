package org.larkspur.planner.rewrite;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Turns {@code X %*% a + c * (X %*% b)} into {@code X %*% (a + c * b)}. A score that a loop updates in this way is then
 * one product however many iterations made it, and need not exist between passes at all.
 */
public final class FuseProducts {
    private final RowMemo<Sum> sums =
            new RowMemo<>(this::sumOf, sum -> sum.product == null ? 0 : sum.product.factor.values().length);

    public RowExpr apply(RowExpr expr) {
        return sums.of(expr).expr;
    }

    public Fragment apply(Fragment fragment) {
        List<RowExpr> fused = fragment.operands().stream().map(this::apply).toList();
        return fused.equals(fragment.operands()) ? fragment : fragment.with(fragment.cohort(), fused);
    }

    /** {@code view %*% factor}. */
    private record Product(RowExpr view, Matrix factor) {}

    /** {@code scale * expr}. */
    private record Rest(RowExpr expr, double scale) {}

    /**
     * A node as a product plus a rest, either of which may be null.
     *
     * @param fused whether several products went into it; if not, it is left as the script wrote it
     */
    private record Sum(RowExpr expr, Product product, Rest rest, boolean fused) {}

    private Sum sumOf(RowExpr node, List<Sum> inputs) {
        List<RowExpr> rewritten = inputs.stream().map(Sum::expr).toList();
        RowExpr plain = rewritten.equals(node.inputs()) ? node : node.with(rewritten);
        Optional<Sum> linear = switch (node.op()) {
            case RowOp.Product(Matrix factor) ->
                Optional.of(new Sum(plain, new Product(plain.input(0), factor), null, false));
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> scaled(plain, inputs.getFirst(), -1);
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD -> added(plain, inputs.get(0), inputs.get(1), 1);
                    case SUBTRACT -> added(plain, inputs.get(0), inputs.get(1), -1);
                    case MULTIPLY ->
                        scalarOf(node.input(1))
                                .flatMap(by -> scaled(plain, inputs.get(0), by))
                                .or(() -> scalarOf(node.input(0)).flatMap(by -> scaled(plain, inputs.get(1), by)));
                    case DIVIDE -> scalarOf(node.input(1)).flatMap(by -> scaled(plain, inputs.get(0), 1 / by));
                    default -> Optional.empty();
                };
            default -> Optional.empty();
        };
        return linear.filter(_ -> sums.hasRoom()).orElseGet(() -> new Sum(plain, null, new Rest(plain, 1), false));
    }

    private static Optional<Sum> scaled(RowExpr plain, Sum sum, double by) {
        if (sum.product == null || !Double.isFinite(by)) {
            return Optional.empty();
        }
        Rest rest = sum.rest == null ? null : new Rest(sum.rest.expr, sum.rest.scale * by);
        return Optional.of(build(plain, plus(null, sum.product, by), rest, sum.fused));
    }

    private static Optional<Sum> added(RowExpr plain, Sum left, Sum right, double sign) {
        boolean both = left.product != null && right.product != null;
        boolean fits = Stream.of(left.product, right.product)
                .allMatch(product -> product == null || product.factor.cols() == plain.cols());
        if ((left.product == null && right.product == null)
                || !fits
                || (both && !left.product.view.equals(right.product.view))) {
            return Optional.empty();
        }
        Rest rest = left.rest;
        if (right.rest != null) {
            rest = plus(left.rest, new Rest(right.rest.expr, sign * right.rest.scale));
            if (rest == null) {
                return Optional.empty();
            }
        }
        Product product = right.product == null ? left.product : plus(left.product, right.product, sign);
        return Optional.of(build(plain, product, rest, both || left.fused || right.fused));
    }

    private static Product plus(Product left, Product right, double scale) {
        double[] added = right.factor.values();
        double[] cells =
                left == null ? new double[added.length] : left.factor.values().clone();
        for (int i = 0; i < cells.length; i++) {
            cells[i] += scale * added[i];
        }
        return new Product(right.view, new Matrix(right.factor.rows(), right.factor.cols(), cells));
    }

    /** Null unless the two can be written as one without making the recipe longer. */
    private static Rest plus(Rest left, Rest right) {
        if (left == null || left.expr.equals(right.expr)) {
            return new Rest(right.expr, left == null ? right.scale : left.scale + right.scale);
        }
        return scalarOf(left.expr)
                .flatMap(one -> scalarOf(right.expr)
                        .map(other -> new Rest(RowExpr.constant(left.scale * one + right.scale * other), 1)))
                .orElse(null);
    }

    private static Sum build(RowExpr plain, Product product, Rest rest, boolean fused) {
        if (!fused) {
            return new Sum(plain, product, rest, false);
        }
        RowExpr expr = product.view.times(product.factor);
        if (rest != null) {
            expr = expr.zip(
                    BinaryOp.ADD,
                    rest.scale == 1 ? rest.expr : rest.expr.zip(BinaryOp.MULTIPLY, RowExpr.constant(rest.scale)));
        }
        return new Sum(expr, product, rest, true);
    }

    private static Optional<Double> scalarOf(RowExpr node) {
        return node.op() instanceof RowOp.Constant(Matrix row) && row.cols() == 1
                ? Optional.of(row.get(0, 0))
                : Optional.empty();
    }
}
