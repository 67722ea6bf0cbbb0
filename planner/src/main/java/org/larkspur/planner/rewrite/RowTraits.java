package org.larkspur.planner.rewrite;

import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * What the rules and the cost model ask about a row expression. Amounts are for one row, along the dearest path to it,
 * so that a shared input is not counted twice.
 *
 * @param fitted whether it depends on a product with a broadcast matrix, as whatever changes with a model does
 * @param logical whether it can only be 0 or 1
 * @param columnsRead counting the whole cache line that a lone column drags in
 */
public record RowTraits(boolean fitted, boolean logical, double flops, int columnsRead, long broadcastCells) {
    private static final int COLUMNS_IN_A_CACHE_LINE = 8;
    private static final int FLOPS_OF_AN_ELEMENTWISE_STEP = 8;

    public static RowMemo<RowTraits> memo() {
        return new RowMemo<>(RowTraits::of);
    }

    private static RowTraits of(RowExpr node, List<RowTraits> inputs) {
        boolean fitted = node.op() instanceof RowOp.Product;
        double flops = 0;
        int columnsRead = node.op() instanceof RowOp.Source ? node.cols() : 0;
        long broadcastCells = 0;
        for (RowTraits input : inputs) {
            fitted |= input.fitted;
            flops = Math.max(flops, input.flops);
            columnsRead = Math.max(columnsRead, input.columnsRead);
            broadcastCells = Math.max(broadcastCells, input.broadcastCells);
        }
        if (node.op() instanceof RowOp.Select && flops == 0) {
            columnsRead = Math.min(columnsRead, node.cols() * COLUMNS_IN_A_CACHE_LINE);
        }
        if (node.op() instanceof RowOp.Product(Matrix factor)) {
            broadcastCells += factor.values().length;
        }
        return new RowTraits(fitted, isLogical(node, inputs), flops + ownFlops(node), columnsRead, broadcastCells);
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
            case RowOp.Fold _ -> node.input(0).cols();
            // A site folds a column's shift and scale into the product that uses it.
            case RowOp.Binary(BinaryOp function)
            when (function == BinaryOp.SUBTRACT || function == BinaryOp.DIVIDE)
                    && node.input(1).op() instanceof RowOp.Constant -> 0;
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _ -> (double) FLOPS_OF_AN_ELEMENTWISE_STEP * node.cols();
        };
    }
}
