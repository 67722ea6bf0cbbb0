package org.larkspur.language.operator;

import java.util.Arrays;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;

/**
 * Products of rows with simple fractions, such as a scorecard's tenths. On whole-number codes many rows have the same
 * score, but its last bits depend on the order of its terms. Fitted weights give no two kinds of row the same score, and
 * halves and quarters add up exactly.
 */
public final class Scores {
    /** Multiples of this are the short dyadic numbers, which add up exactly. */
    public static final double FINEST_EXACT_PART = 0x1p-20;

    private static final double LARGEST_DENOMINATOR = 1e6;
    private static final double NEARLY = 0x1p-48;
    private static final int STEPS_LOOKED_AT = 8;

    /** Four to eight units in the last place, which is more than a sum of some dozens of terms is off. */
    private static final double NUDGE = 0x1p-50;

    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private Scores() {}

    /** Whether some column of {@code input %*% factor} is such a score. */
    public static boolean mayTie(RowExpr input, Matrix factor) {
        for (int col = 0; col < factor.cols(); col++) {
            if (mayTie(input, factor, col)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The factor with the weights of each score moved up (1) or down (-1). Each moves by a share of its own, so that
     * terms which cancel do not move alike. It follows from the weights alone, so an approval can bind it.
     */
    static Matrix nudged(RowExpr input, Matrix factor, int lean) {
        if (lean == 0) {
            return factor;
        }
        double[] steps = new double[factor.cols()];
        Arrays.setAll(steps, col -> mayTie(input, factor, col) ? lean * NUDGE : 0);
        return Cellwise.tabulate(factor.rows(), factor.cols(), (row, col) -> {
            double weight = factor.get(row, col);
            return steps[col] == 0 ? weight : weight + steps[col] * Math.abs(weight) * (1 + row * GOLDEN_RATIO % 1);
        });
    }

    private static boolean mayTie(RowExpr input, Matrix factor, int col) {
        boolean rounds = false;
        for (int row = 0; row < factor.rows(); row++) {
            double weight = factor.get(row, col);
            if (!isFraction(weight)) {
                return false;
            }
            rounds |= weight != 0 && (!isExact(weight) || isInFractions(input, row));
        }
        return rounds;
    }

    /** Whether the script itself has turned a column into inexact fractions, as {@code codes / 10} does. */
    private static boolean isInFractions(RowExpr input, int col) {
        double scale = 1;
        boolean shifted = false;
        RowExpr node = input;
        for (int step = 0; step < STEPS_LOOKED_AT && node.op() instanceof RowOp.Binary(BinaryOp function); step++) {
            int at = function != BinaryOp.DIVIDE && node.input(0).op() instanceof RowOp.Constant ? 0 : 1;
            if (!(node.input(at).op() instanceof RowOp.Constant(Matrix row))) {
                break;
            }
            double constant = row.get(0, row.cols() == 1 ? 0 : col);
            switch (function) {
                case MULTIPLY -> scale *= constant;
                case DIVIDE -> scale /= constant;
                case ADD, SUBTRACT -> shifted |= isFraction(constant) && !isExact(constant);
                default -> {
                    return shifted || (isFraction(scale) && !isExact(scale));
                }
            }
            node = node.input(1 - at);
        }
        return shifted || (isFraction(scale) && !isExact(scale));
    }

    public static boolean isExact(double value) {
        return value % FINEST_EXACT_PART == 0;
    }

    /** Tries the denominators of its continued fraction. */
    private static boolean isFraction(double value) {
        double size = Math.abs(value);
        double rest = size - Math.floor(size);
        double before = 0;
        double denominator = 1;
        while (denominator <= LARGEST_DENOMINATOR) {
            double multiple = size * denominator;
            if (Math.abs(multiple - Math.rint(multiple)) <= NEARLY * multiple) {
                return true;
            }
            double whole = Math.floor(1 / rest);
            rest = 1 / rest - whole;
            double next = whole * denominator + before;
            before = denominator;
            denominator = next;
        }
        return false;
    }
}
