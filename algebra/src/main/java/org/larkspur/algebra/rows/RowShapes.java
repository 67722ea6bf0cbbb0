package org.larkspur.algebra.rows;

import java.util.List;
import org.larkspur.algebra.Matrix;

/** The width of each operator's result. A site relies on these checks when it rebuilds what a coordinator sent. */
final class RowShapes {
    private RowShapes() {}

    static int colsOf(RowOp op, List<RowExpr> inputs) {
        require(op instanceof RowOp.Concat || inputs.size() == arity(op), "the wrong number of inputs");
        int cols = switch (op) {
            case RowOp.Source source -> source.cols();
            case RowOp.Perturbed perturbed -> colsOf(perturbed.op(), inputs);
            case RowOp.Recall recall -> recall.cols();
            case RowOp.Constant(Matrix row) -> {
                require(row.rows() == 1, "a constant of several rows");
                yield row.cols();
            }
            case RowOp.Select(int[] columns) -> {
                for (int column : columns) {
                    require(column >= 0 && column < inputs.getFirst().cols(), "a column out of range");
                }
                yield columns.length;
            }
            case RowOp.Concat _ ->
                (int) Math.min(inputs.stream().mapToLong(RowExpr::cols).sum(), Integer.MAX_VALUE);
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _, RowOp.Keep _ -> broadcast(inputs);
            case RowOp.Product(Matrix factor) -> {
                require(factor.rows() == inputs.getFirst().cols(), "a factor of the wrong height");
                yield factor.cols();
            }
            case RowOp.Fold _, RowOp.HeldBy _, RowOp.RandomFold _ -> 1;
        };
        require(cols > 0, "no columns");
        return cols;
    }

    private static int arity(RowOp op) {
        return switch (op) {
            case RowOp.Source _, RowOp.Constant _, RowOp.Recall _ -> 0;
            case RowOp.Select _,
                    RowOp.Concat _,
                    RowOp.Unary _,
                    RowOp.Product _,
                    RowOp.Fold _,
                    RowOp.HeldBy _,
                    RowOp.RandomFold _,
                    RowOp.Keep _ -> 1;
            case RowOp.Binary _ -> 2;
            case RowOp.Choose _ -> 3;
            case RowOp.Perturbed perturbed -> arity(perturbed.op());
        };
    }

    private static int broadcast(List<RowExpr> inputs) {
        int cols = 1;
        for (RowExpr input : inputs) {
            require(cols == 1 || input.cols() == 1 || input.cols() == cols, "inputs of different widths");
            cols = Math.max(cols, input.cols());
        }
        return cols;
    }

    private static void require(boolean holds, String fault) {
        if (!holds) {
            throw new IllegalArgumentException("a row operator with " + fault);
        }
    }
}
