package org.larkspur.planner.rewrite;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.operator.Scores;

/**
 * How far the order of its terms could move a sum within a row. The row itself works that out, since only it knows its
 * cells: there is no slack if they are all short dyadic numbers, or if so few are not zero that every order rounds alike.
 */
final class Slack {
    /** Of the terms' sizes: eight to sixteen units in the last place. */
    private static final double SHARE = 0x1p-49;

    /** Two exact terms make one rounding in either order, and so does one term that is itself rounded. */
    private static final int TERMS_WITH_AN_ORDER = 3;

    private static final RowOp ROW_SUM = new RowOp.Fold(RowFold.SUM);

    private Slack() {}

    /** Whether it is a row's sum, or a product, with enough terms for their order to matter. */
    static boolean hasOrder(RowExpr node) {
        if (node.op() instanceof RowOp.Product(Matrix factor)) {
            return IntStream.range(0, factor.cols())
                    .anyMatch(col -> IntStream.range(0, factor.rows())
                                    .mapToDouble(row -> terms(factor.get(row, col)))
                                    .sum()
                            >= TERMS_WITH_AN_ORDER);
        }
        return node.op().equals(ROW_SUM) && node.input(0).cols() >= TERMS_WITH_AN_ORDER;
    }

    /** The sum with its slack added (1) or taken away (-1). */
    static RowExpr leaning(RowExpr sum, int lean) {
        RowExpr cells = sum.input(0);
        RowExpr parts = with(cells, BinaryOp.MULTIPLY, 1 / Scores.FINEST_EXACT_PART);
        RowExpr decimals = added(sum, parts.zip(BinaryOp.NOT_EQUAL, parts.map(UnaryOp.FLOOR)), Slack::terms);
        RowExpr terms = added(sum, with(cells, BinaryOp.NOT_EQUAL, 0), Slack::terms);
        RowExpr rounds = decimals.zip(BinaryOp.AND, with(terms, BinaryOp.GREATER_OR_EQUAL, TERMS_WITH_AN_ORDER));
        // An infinite sum must stay so.
        RowExpr size = with(added(sum, cells.map(UnaryOp.ABS), Math::abs), BinaryOp.MIN, Double.MAX_VALUE);
        return rounds.choose(sum.zip(BinaryOp.ADD, with(size, BinaryOp.MULTIPLY, lean * SHARE)), sum);
    }

    /** Other cells added up as the sum's are, each by a function of its weight that leaves 1 as it is. */
    private static RowExpr added(RowExpr sum, RowExpr cells, DoubleUnaryOperator ofWeight) {
        if (!(sum.op() instanceof RowOp.Product(Matrix factor))) {
            return cells.fold(RowFold.SUM);
        }
        double[] weights = factor.values().clone();
        for (int i = 0; i < weights.length; i++) {
            weights[i] = ofWeight.applyAsDouble(weights[i]);
        }
        return cells.times(new Matrix(factor.rows(), factor.cols(), weights));
    }

    /**
     * A power of two makes an exact term, which counts 1. Another weight counts from 2 to under 3. That varies with the
     * weight so that an approval, which binds whatever its rehearsals agree on, leaves it open if the weight is.
     */
    private static double terms(double weight) {
        double significand = Math.scalb(Math.abs(weight), -Math.getExponent(weight));
        return weight == 0 || significand == 1 ? significand : 1 + significand;
    }

    private static RowExpr with(RowExpr value, BinaryOp function, double constant) {
        return value.zip(function, RowExpr.constant(constant));
    }
}
