package org.larkspur.planner.rewrite;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * How far the order of its terms could move a sum within a row. The row itself works that out, since only it knows its
 * cells: there is no slack if no partial sum can be rounded, or if so few terms are not zero that every order rounds alike.
 *
 * <p>It is written without a comparison or a mask, which the gate would judge as a filter of the rows.
 */
final class Slack {
    /** Of the terms' sizes: eight to sixteen units in the last place. */
    private static final double SHARE = 0x1p-49;

    /** Two exact terms make one rounding in either order, and so does one term that is itself rounded. */
    private static final int TERMS_WITH_AN_ORDER = 3;

    /** Multiples of this are the short dyadic numbers. */
    private static final double FINEST_PART = 0x1p-20;

    /** A count times this is larger than any slack, unless it is zero. */
    private static final double AMPLE = 0x1p300;

    private static final RowOp ROW_SUM = new RowOp.Fold(RowFold.SUM);

    private Slack() {}

    /**
     * Whether it is a row's sum, or a product, that another engine might round otherwise.
     *
     * @param ofWholes whether its input {@link #isWhole}
     */
    static boolean mayRound(RowExpr node, boolean ofWholes) {
        if (!(node.op() instanceof RowOp.Product(Matrix factor))) {
            return node.op().equals(ROW_SUM) && !ofWholes && node.input(0).cols() >= TERMS_WITH_AN_ORDER;
        }
        if (ofWholes && isShort(factor)) {
            return false;
        }
        // A site takes the shifts and scales of columns into the weights, and then even a lone term rounds otherwise.
        boolean stored = node.input(0).op() instanceof RowOp.Source
                || (node.input(0).op() instanceof RowOp.Select
                        && node.input(0).input(0).op() instanceof RowOp.Source);
        for (int col = 0; col < factor.cols(); col++) {
            double terms = 0;
            for (int row = 0; row < factor.rows(); row++) {
                terms += terms(factor.get(row, col));
                if (terms >= (stored ? TERMS_WITH_AN_ORDER : 1)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether the script itself makes a step's cells short dyadic numbers. */
    static boolean isWhole(RowOp op, boolean inputsAre) {
        return switch (op) {
            case RowOp.Constant(Matrix row) -> isShort(row);
            case RowOp.Unary(UnaryOp function) ->
                switch (function) {
                    case SIGN, ROUND, FLOOR, CEIL -> true;
                    default -> function.isLogical();
                };
            case RowOp.Binary(BinaryOp function) -> function.isLogical() || (inputsAre && adds(op));
            case RowOp.Fold(RowFold function) -> inputsAre && function != RowFold.PRODUCT;
            case RowOp.Select _, RowOp.Concat _ -> inputsAre;
            default -> false;
        };
    }

    static boolean adds(RowOp op) {
        return op instanceof RowOp.Binary(BinaryOp function)
                && (function == BinaryOp.ADD || function == BinaryOp.SUBTRACT);
    }

    /** The sum of the cells as the script wrote them, with its slack added (1) or taken away (-1). */
    static RowExpr leaning(RowExpr sum, int lean) {
        RowExpr cells = sum.input(0);
        Matrix weights = sum.op() instanceof RowOp.Product(Matrix factor) ? factor : Matrix.filled(cells.cols(), 1, 1);
        // An infinite sum must stay so.
        RowExpr sizes = with(cells.map(UnaryOp.ABS), BinaryOp.MIN, AMPLE);
        RowExpr present = sizes.map(UnaryOp.SIGN);
        Matrix counting = each(weights, weight -> AMPLE * terms(weight));

        RowExpr tooFine = lostBeside(sizes, weights).map(UnaryOp.ABS).map(UnaryOp.SIGN);
        RowExpr inexact = tooFine.times(counting)
                .zip(BinaryOp.MAX, present.times(each(weights, weight -> isShort(weight) ? 0 : AMPLE * terms(weight))));
        RowExpr enough = with(
                with(present.times(counting), BinaryOp.SUBTRACT, AMPLE * Math.nextDown((double) TERMS_WITH_AN_ORDER)),
                BinaryOp.MAX,
                0);
        RowExpr slack = sizes.times(each(weights, weight -> SHARE * Math.abs(weight)))
                .zip(BinaryOp.MIN, inexact.zip(BinaryOp.MIN, enough));

        // No site sees through this maximum to a shift or a scale that it could take into the weights.
        RowExpr asWritten = sum.with(List.of(cells.zip(BinaryOp.MAX, cells)));
        return asWritten.zip(lean > 0 ? BinaryOp.ADD : BinaryOp.SUBTRACT, slack);
    }

    /**
     * What each cell loses by being added to a number that is larger than any partial sum, in units of the finest weight.
     * Where none loses anything, every partial sum is exact.
     */
    private static RowExpr lostBeside(RowExpr sizes, Matrix weights) {
        double finest = Arrays.stream(weights.values())
                .filter(weight -> weight != 0 && isShort(weight))
                .map(Slack::lowestBit)
                .min()
                .orElse(1);
        // Other weights round anyway. They stay in only so that an approval leaves this factor open where they are.
        Matrix reach = each(weights, weight -> Math.abs(weight) * (isShort(weight) ? 2 / finest : 1 / AMPLE));
        RowExpr large = with(sizes.times(reach).fold(RowFold.MAX), BinaryOp.MAX, FINEST_PART / Math.ulp(1.0));
        return sizes.zip(BinaryOp.ADD, large).zip(BinaryOp.SUBTRACT, large).zip(BinaryOp.SUBTRACT, sizes);
    }

    /**
     * A power of two makes an exact term, which counts 1. Another weight counts from 2 to under 3. That varies with the
     * weight so that an approval, which binds whatever its rehearsals agree on, leaves it open if the weight is.
     */
    private static double terms(double weight) {
        double significand = Math.scalb(Math.abs(weight), -Math.getExponent(weight));
        return weight == 0 || significand == 1 ? significand : 1 + significand;
    }

    private static double lowestBit(double value) {
        return Math.ulp(value) * Long.lowestOneBit((long) (Math.abs(value) / Math.ulp(value)));
    }

    private static boolean isShort(Matrix values) {
        return Arrays.stream(values.values()).allMatch(Slack::isShort);
    }

    private static boolean isShort(double value) {
        return value / FINEST_PART == Math.rint(value / FINEST_PART);
    }

    private static Matrix each(Matrix weights, DoubleUnaryOperator function) {
        return new Matrix(
                weights.rows(),
                weights.cols(),
                Arrays.stream(weights.values()).map(function).toArray());
    }

    private static RowExpr with(RowExpr value, BinaryOp function, double constant) {
        return value.zip(function, RowExpr.constant(constant));
    }
}
