package org.larkspur.planner.rewrite;

import java.util.Comparator;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * What the rules and the cost model ask about a row expression. Amounts are for one row. So that a shared input is not
 * counted twice, they cover the dearest input, and of the others only a product that it lacks.
 *
 * @param product the last product with a broadcast matrix that it depends on, or null
 * @param logical whether it can only be 0 or 1
 * @param columnsRead counting the whole cache line that a lone column drags in
 */
public record RowTraits(RowExpr product, boolean logical, double flops, int columnsRead, long broadcastCells) {
    private static final int COLUMNS_IN_A_CACHE_LINE = 8;
    private static final int FLOPS_OF_AN_ELEMENTWISE_STEP = 8;
    private static final RowTraits LEAF = new RowTraits(null, false, 0, 0, 0);

    public static RowMemo<RowTraits> memo() {
        return new RowMemo<>(RowTraits::of);
    }

    /** Whether it changes with the model, as a product with a broadcast matrix does. */
    public boolean fitted() {
        return product != null;
    }

    private static RowTraits of(RowExpr node, List<RowTraits> inputs) {
        RowTraits dearest = inputs.stream()
                .max(Comparator.comparingDouble(RowTraits::flops))
                .orElse(LEAF);
        RowExpr product = dearest.product;
        double flops = dearest.flops;
        long broadcastCells = dearest.broadcastCells;
        int columnsRead = node.op() instanceof RowOp.Source ? node.cols() : 0;
        for (RowTraits input : inputs) {
            columnsRead = Math.max(columnsRead, input.columnsRead);
            if (input.fitted() && !input.product.equals(dearest.product)) {
                product = input.product;
                flops += ownFlops(product);
                broadcastCells += factorCells(product);
            }
        }
        if (node.op() instanceof RowOp.Select && flops == 0) {
            columnsRead = Math.min(columnsRead, node.cols() * COLUMNS_IN_A_CACHE_LINE);
        }
        return new RowTraits(
                node.op() instanceof RowOp.Product ? node : product,
                isLogical(node, inputs),
                flops + ownFlops(node),
                columnsRead,
                broadcastCells + factorCells(node));
    }

    private static int factorCells(RowExpr node) {
        return node.op() instanceof RowOp.Product(Matrix factor) ? factor.values().length : 0;
    }

    private static boolean isLogical(RowExpr node, List<RowTraits> inputs) {
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) -> function.isLogical();
            case RowOp.Binary(BinaryOp function) ->
                function.isLogical()
                        || (function == BinaryOp.MULTIPLY && inputs.get(0).logical && inputs.get(1).logical)
                        || (function == BinaryOp.SUBTRACT
                                && node.input(0).equals(RowExpr.ONE)
                                && inputs.get(1).logical);
            case RowOp.Choose _ -> isZeroOrOne(node.input(1)) && isZeroOrOne(node.input(2));
            default -> false;
        };
    }

    private static boolean isZeroOrOne(RowExpr node) {
        return node.equals(RowExpr.ONE) || node.equals(PushFilter.ZERO);
    }

    private static double ownFlops(RowExpr node) {
        return switch (node.op()) {
            case RowOp.Source _, RowOp.Constant _, RowOp.Select _, RowOp.Concat _, RowOp.Keep _, RowOp.Recall _ -> 0;
            case RowOp.Product(Matrix factor) -> 2.0 * factor.values().length;
            case RowOp.Fold _, RowOp.HeldBy _ -> node.input(0).cols();
            // A site folds a column's shift and scale into the product that uses it.
            case RowOp.Binary(BinaryOp function)
            when (function == BinaryOp.SUBTRACT || function == BinaryOp.DIVIDE)
                    && node.input(1).op() instanceof RowOp.Constant -> 0;
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _ -> (double) FLOPS_OF_AN_ELEMENTWISE_STEP * node.cols();
        };
    }
}
