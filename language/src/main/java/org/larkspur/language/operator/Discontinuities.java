package org.larkspur.language.operator;

import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Margin;
import org.larkspur.language.Rounding;

/** Tells a run's {@link Rounding} how near the cells of a central operation are to a jump in its result. */
final class Discontinuities {
    private Discontinuities() {}

    static void report(Rounding rounding, int line, UnaryOp function, Matrix input) {
        double[] cells = input.values();
        IntToDoubleFunction distance = switch (function) {
            case SIGN, NOT -> i -> cells[i];
            case FLOOR, CEIL -> i -> fromWhole(cells[i]);
            case ROUND -> i -> fromWhole(cells[i] + 0.5);
            default -> null;
        };
        if (distance != null) {
            rounding.approaches(line, margin(cells, distance));
        }
    }

    /** @param test whether it is a comparison of two numbers, whose margin {@link Rounding#overrules} is told */
    static void report(Rounding rounding, int line, BinaryOp function, Matrix left, Matrix right, boolean test) {
        if (!function.jumps() || function == BinaryOp.AND || function == BinaryOp.OR || function == BinaryOp.XOR) {
            return;
        }
        boolean compares = function.isLogical();
        Matrix gaps = Cellwise.zip(compares ? BinaryOp.SUBTRACT : BinaryOp.DIVIDE, left, right);
        double[] cells = Cellwise.repeat(left, gaps.rows(), gaps.cols()).values();
        Margin margin = margin(cells, i -> compares ? gaps.values()[i] : fromWhole(gaps.values()[i]));
        if (!test) {
            rounding.approaches(line, margin);
        } else if (margin.tied() > 0) {
            rounding.approaches(line, new Margin(Double.POSITIVE_INFINITY, margin.tied()));
        }
    }

    private static Margin margin(double[] cells, IntToDoubleFunction distance) {
        double least = Double.POSITIVE_INFINITY;
        double tied = 0;
        for (int i = 0; i < cells.length; i++) {
            double gap = Math.abs(distance.applyAsDouble(i));
            least = gap > 0 && gap < least ? gap : least;
            tied += gap == 0 && fromWhole(cells[i]) != 0 ? Math.abs(cells[i]) : 0;
        }
        return new Margin(least, tied);
    }

    private static double fromWhole(double value) {
        return value - Math.rint(value);
    }
}
