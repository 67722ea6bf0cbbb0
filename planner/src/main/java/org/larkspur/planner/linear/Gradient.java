package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * An aggregate of the form {@code t(X) %*% r}, where each row's r is a monotone function of its own {@code X %*% b}. It
 * is the gradient of a convex or a concave function of b, at every site and whatever the data.
 *
 * @param view X
 * @param slope 1 if r rises with the score, and -1 if it falls
 * @param premises what must hold of the data for that: stored weights must not be negative
 */
public record Gradient(RowExpr view, int slope, List<Bound> premises) {
    private static final int MOST_STEPS = 64;

    /** A matrix as its core, and what negates or weights its rows, which can as well be done to a column. */
    private record Weighted(RowExpr core, UnaryOperator<RowExpr> weighting) {
        static Weighted of(RowExpr matrix) {
            for (int at = 0; matrix.cols() > 1 && at < matrix.inputs().size(); at++) {
                if (scalesInput(matrix, at)) {
                    Weighted inner = of(matrix.input(at));
                    int replaced = at;
                    return new Weighted(inner.core, column -> {
                        List<RowExpr> inputs = new ArrayList<>(matrix.inputs());
                        inputs.set(replaced, inner.weighting.apply(column));
                        return matrix.with(inputs);
                    });
                }
            }
            return new Weighted(matrix, UnaryOperator.identity());
        }

        private static boolean scalesInput(RowExpr node, int at) {
            return switch (node.op()) {
                case RowOp.Unary(UnaryOp function) -> function == UnaryOp.NEGATE;
                case RowOp.Binary(BinaryOp function) ->
                    node.input(1 - at).cols() == 1
                            && (function == BinaryOp.MULTIPLY || (function == BinaryOp.DIVIDE && at == 0));
                default -> false;
            };
        }
    }

    public static Optional<Gradient> of(Fragment fragment) {
        Optional<RowExpr> found = scoreOf(fragment);
        if (found.isEmpty() || !(fragment instanceof Fragment.Cross)) {
            return Optional.empty();
        }
        RowExpr product = found.get();
        Weighted view = Weighted.of(product.input(0));
        RowExpr score = product.with(List.of(view.core));
        for (List<RowExpr> sides :
                List.of(fragment.operands(), fragment.operands().reversed())) {
            Weighted wide = Weighted.of(sides.getFirst());
            if (wide.core.equals(view.core) && sides.getLast().cols() == 1) {
                RowExpr residual = replaced(sides.getLast(), product, view.weighting.apply(score));
                return new SlopeTrial(wide.weighting.apply(residual), score).gradient();
            }
        }
        return Optional.empty();
    }

    /** The recipe without its coefficients, and so the same in each iteration. It is far cheaper than {@link #of}. */
    public static Optional<List<Object>> outlineOf(Fragment fragment) {
        return scoreOf(fragment).map(score -> {
            List<Object> outline = new ArrayList<>(List.of(score.input(0)));
            for (RowExpr node : RowExpr.inputsFirst(fragment.operands(), score::equals)) {
                boolean step = node.op() instanceof RowOp.Unary || node.op() instanceof RowOp.Binary;
                outline.add(step || node.op() instanceof RowOp.Choose ? node.op() : node);
            }
            return outline;
        });
    }

    /** The X of an aggregate's one score. */
    public static Optional<RowExpr> viewOf(Fragment fragment) {
        return scoreOf(fragment).map(score -> Weighted.of(score.input(0)).core);
    }

    /** The one product that an aggregate's recipe has, if it has one column and the recipe is short. */
    public static Optional<RowExpr> scoreOf(Fragment fragment) {
        Set<RowExpr> products = new HashSet<>();
        int[] steps = {0};
        RowExpr.inputsFirst(fragment.operands(), node -> {
            if (node.op() instanceof RowOp.Product && node.cols() == 1) {
                products.add(node);
                return true;
            }
            return steps[0]++ > MOST_STEPS;
        });
        return products.size() == 1 && steps[0] <= MOST_STEPS
                ? products.stream().findAny()
                : Optional.empty();
    }

    private static RowExpr replaced(RowExpr root, RowExpr old, RowExpr replacement) {
        Map<RowExpr, RowExpr> done = new HashMap<>(Map.of(old, replacement));
        for (RowExpr node : RowExpr.inputsFirst(List.of(root), old::equals)) {
            done.put(node, node.with(node.inputs().stream().map(done::get).toList()));
        }
        return done.get(root);
    }
}
