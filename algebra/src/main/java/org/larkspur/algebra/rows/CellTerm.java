package org.larkspur.algebra.rows;

import java.util.Arrays;
import java.util.List;

/** The recipe of one column. It becomes a {@link RowExpr} only if it is wanted for a curve, since each of those is hashed. */
final class CellTerm {
    /** Null for a number. */
    final RowOp op;

    final List<CellTerm> inputs;
    final double number;
    final int depth;
    private RowExpr expr;

    private CellTerm(RowOp op, List<CellTerm> inputs, double number) {
        this.op = op;
        this.inputs = inputs;
        this.number = number;
        int deepest = 0;
        for (CellTerm input : inputs) {
            deepest = Math.max(deepest, input.depth);
        }
        depth = deepest + 1;
    }

    static CellTerm of(double number) {
        return new CellTerm(null, List.of(), number);
    }

    static CellTerm of(RowOp op, CellTerm... inputs) {
        return new CellTerm(op, Arrays.asList(inputs), Double.NaN);
    }

    /** A column of a value that is not looked into. */
    static CellTerm of(RowExpr value, int col) {
        CellTerm whole = of(value.op());
        whole.expr = value;
        return value.cols() == 1 && !(value.op() instanceof RowOp.Source)
                ? whole
                : of(new RowOp.Select(new int[] {col}), whole);
    }

    boolean isNumber() {
        return op == null;
    }

    RowExpr expr() {
        if (expr == null) {
            expr = isNumber()
                    ? RowExpr.constant(number)
                    : RowExpr.of(op, inputs.stream().map(CellTerm::expr).toList());
        }
        return expr;
    }
}
