package org.larkspur.language.operator;

import java.util.stream.IntStream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Value;

/**
 * A product over rows is taken by its logarithms, which never underflow or overflow. A running product may, and then stays
 * so. The two agree if no order of the rows takes it out of range, or if every order ends out of range at the same end.
 */
final class RunningProduct {
    /** The logarithm of the largest magnitude that keeps all its digits, and whose reciprocal does. */
    private static final double IN_RANGE = 708;

    private static final double OUT_OF_RANGE = 750;

    private RunningProduct() {}

    /** The gate judges a sum of magnitudes as it does the sum, whereas the rising factors alone may be too few. */
    static Lazy<Boolean> staysInRange(Graph graph, Value logarithms) {
        Value infinite = Elementwise.unary(graph, UnaryOp.IS_INFINITE, logarithms);
        Value finite = Elementwise.choose(graph, infinite, Central.ZERO, logarithms);
        Central all = sums(graph, logarithms);
        Central net = sums(graph, finite);
        Central gross = sums(graph, Elementwise.unary(graph, UnaryOp.ABS, finite));
        return graph.verdict(
                () -> IntStream.range(0, all.cols())
                        .allMatch(col -> isSameInEveryOrder(
                                all.matrix().get(0, col),
                                (gross.matrix().get(0, col) + net.matrix().get(0, col)) / 2,
                                (gross.matrix().get(0, col) - net.matrix().get(0, col)) / 2)),
                () -> new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "this product may underflow or overflow on the way, depending on the order of the rows",
                        "Add logarithms instead, as in exp(sum(log(x)))."),
                all,
                net,
                gross);
    }

    private static Central sums(Graph graph, Value rows) {
        return (Central) Reductions.fold(graph, RowFold.SUM, Axis.COLUMN, rows);
    }

    private static boolean isSameInEveryOrder(double total, double rise, double fall) {
        return Double.isNaN(total)
                || (rise < IN_RANGE && (fall < IN_RANGE || total < -OUT_OF_RANGE))
                || (fall < IN_RANGE && total > OUT_OF_RANGE);
    }
}
