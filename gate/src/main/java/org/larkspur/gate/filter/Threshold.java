package org.larkspur.gate.filter;

import java.util.Optional;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * A comparison of a row's value, or of its magnitude, with a constant. A sign compares it with zero.
 *
 * @param levels one for all the subject's columns, or one for each
 */
record Threshold(RowExpr subject, Matrix levels, boolean ofMagnitude) {
    private static final Set<BinaryOp> ORDERINGS =
            Set.of(BinaryOp.LESS, BinaryOp.LESS_OR_EQUAL, BinaryOp.GREATER, BinaryOp.GREATER_OR_EQUAL);
    private static final RowOp SIGN = new RowOp.Unary(UnaryOp.SIGN);
    private static final RowOp ABS = new RowOp.Unary(UnaryOp.ABS);

    static Optional<Threshold> of(RowExpr node) {
        if (node.op().equals(SIGN)) {
            return Optional.of(on(node.input(0), Matrix.scalar(0)));
        }
        if (node.op() instanceof RowOp.Binary(BinaryOp function) && ORDERINGS.contains(function)) {
            for (int side = 0; side < 2; side++) {
                RowExpr value = node.input(1 - side);
                if (node.input(side).op() instanceof RowOp.Constant(Matrix levels) && value.cols() == node.cols()) {
                    return Optional.of(on(value, levels));
                }
            }
        }
        return Optional.empty();
    }

    private static Threshold on(RowExpr value, Matrix levels) {
        return value.op().equals(ABS)
                ? new Threshold(value.input(0), levels, true)
                : new Threshold(value, levels, false);
    }

    /** Where the outcome changes: one point for each of the subject's columns, and then again for a magnitude. */
    DoubleStream points() {
        int cols = subject.cols();
        return IntStream.range(0, ofMagnitude ? 2 * cols : cols)
                .mapToDouble(i -> (i < cols ? 1 : -1) * levels.get(0, i % levels.cols()));
    }
}
