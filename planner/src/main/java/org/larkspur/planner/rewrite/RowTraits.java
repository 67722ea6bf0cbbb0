package org.larkspur.planner.rewrite;

import java.util.BitSet;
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
 * @param products how many such products it depends on
 * @param columnsRead counting the whole cache line that a lone column drags in, and the jump to it
 */
public record RowTraits(RowExpr product, boolean logical, int products, double flops, int columnsRead) {
    private static final int COLUMNS_IN_A_CACHE_LINE = 8;

    /** To jump from row to row takes as long as to read this many columns. */
    private static final int COLUMNS_WORTH_A_JUMP = 96;

    private static final int FLOPS_OF_AN_ELEMENTWISE_STEP = 8;

    /** Loading a cell takes as long as multiplying it with this many columns, so a thin product runs below the peak. */
    private static final int COLUMNS_WORTH_A_LOAD = 2;

    /** A product's columns are computed apart, and then put side by side one cell at a time. */
    private static final int FLOPS_TO_LAY_OUT_A_CELL = 64;

    private static final RowTraits LEAF = new RowTraits(null, false, 0, 0, 0);

    public static RowMemo<RowTraits> memo() {
        return new RowMemo<>(RowTraits::of);
    }

    /** What one row's part in a product with so many rows and columns costs, in operations at the peak rate. */
    public static double flopsOfProduct(int rows, int cols) {
        return 2.0 * Math.max(rows, cols) * (Math.min(rows, cols) + COLUMNS_WORTH_A_LOAD);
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
        int products = dearest.products + (node.op() instanceof RowOp.Product ? 1 : 0);
        double flops = dearest.flops;
        int columnsRead = node.op() instanceof RowOp.Source ? node.cols() : 0;
        for (RowTraits input : inputs) {
            columnsRead = Math.max(columnsRead, input.columnsRead);
            if (input.fitted() && !input.product.equals(dearest.product)) {
                product = input.product;
                products++;
                flops += ownFlops(product);
            }
        }
        if (node.op() instanceof RowOp.Select(int[] columns) && flops == 0) {
            columnsRead = Math.min(columnsRead, columnsTouchedBy(columns));
        }
        return new RowTraits(
                node.op() instanceof RowOp.Product ? node : product,
                isLogical(node, inputs),
                products,
                flops + ownFlops(node),
                columnsRead);
    }

    private static int columnsTouchedBy(int[] columns) {
        BitSet lines = new BitSet();
        for (int column : columns) {
            lines.set(column / COLUMNS_IN_A_CACHE_LINE);
        }
        return lines.cardinality() * COLUMNS_IN_A_CACHE_LINE + COLUMNS_WORTH_A_JUMP;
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
            case RowOp.RandomFold _ -> 1;
            case RowOp.Product(Matrix factor) ->
                flopsOfProduct(factor.rows(), factor.cols())
                        + (factor.cols() > 1 ? FLOPS_TO_LAY_OUT_A_CELL * factor.cols() : 0);
            case RowOp.Fold _, RowOp.HeldBy _, RowOp.Perturbed _ ->
                node.input(0).cols();
            // A site folds a column's shift and scale into the product that uses it.
            case RowOp.Binary(BinaryOp function)
            when (function == BinaryOp.SUBTRACT || function == BinaryOp.DIVIDE)
                    && node.input(1).op() instanceof RowOp.Constant -> 0;
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _ -> (double) FLOPS_OF_AN_ELEMENTWISE_STEP * node.cols();
        };
    }
}
