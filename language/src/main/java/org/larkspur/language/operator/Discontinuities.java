package org.larkspur.language.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Graph;

/**
 * Tells a run's {@link Rounding} how near the cells of a central operation are to a jump in its result. Whatever rounds to
 * a whole number, compares, sorts or tests for zero must do so.
 */
public record Discontinuities(Rounding rounding, int line, long items, List<Central> operands) {
    /** Of the script's present line. Take it before a recipe runs, since that may be many lines later. */
    public static Discontinuities at(Graph graph, Central... operands) {
        return new Discontinuities(graph.rounding(), graph.line(), graph.items(), List.of(operands));
    }

    Rounding.Test test(BinaryOp function) {
        return new Rounding.Test(line, function, items);
    }

    void of(UnaryOp function, double[] cells) {
        switch (function) {
            case SIGN, NOT -> atZero(cells);
            case FLOOR, CEIL -> atWholes(cells);
            case ROUND -> report(cells, i -> fromWhole(cells[i] + 0.5));
            default -> {}
        }
    }

    void of(BinaryOp function, Matrix left, Matrix right) {
        switch (function) {
            case AND, OR, XOR -> {
                atZero(left.values());
                atZero(right.values());
            }
            case MODULO, INTEGER_DIVIDE ->
                atWholes(Cellwise.zip(BinaryOp.DIVIDE, left, right).values());
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL -> {
                Matrix gaps = Cellwise.zip(BinaryOp.SUBTRACT, left, right);
                report(Cellwise.repeat(left, gaps.rows(), gaps.cols()).values(), i -> gaps.values()[i]);
            }
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER, MIN, MAX -> {}
        }
    }

    /** A comparison of two numbers. Only a tie counts here, since {@link Rounding#overrules} is told the wider margins. */
    void ofTest(double left, double right) {
        boolean near = Disturbance.isWithinRounding(left - right, left);
        report(new double[] {left}, _ -> near ? left - right : Double.POSITIVE_INFINITY);
    }

    public void atZero(double... cells) {
        report(cells, i -> cells[i]);
    }

    public void atWholes(double... cells) {
        report(cells, i -> fromWhole(cells[i]));
    }

    /** Of values whose order matters. */
    public void ofSorting(double[] keys) {
        double[] sorted = Arrays.stream(keys).sorted().toArray();
        report(sorted, i -> i == 0 ? Double.POSITIVE_INFINITY : sorted[i] - sorted[i - 1]);
    }

    /** Of values among which one was picked as the extreme. */
    void ofPicking(double[] cells, int picked) {
        report(cells, i -> i == picked ? Double.POSITIVE_INFINITY : cells[i] - cells[picked]);
    }

    boolean hasRoundedOperand() {
        for (Central operand : operands) {
            if (operand.isRounded()) {
                return true;
            }
        }
        return false;
    }

    /** A tie of exact values is safe. One at zero is left to {@link Rounding#cancelled}. */
    private void report(double[] cells, IntToDoubleFunction distance) {
        boolean rounded = hasRoundedOperand();
        double margin = Double.POSITIVE_INFINITY;
        for (int i = 0; i < cells.length; i++) {
            double gap = Math.abs(distance.applyAsDouble(i));
            if (gap > 0 || (gap == 0 && rounded && cells[i] != 0)) {
                margin = Math.min(margin, Disturbance.isWithinRounding(gap, cells[i]) ? 0 : gap);
            }
        }
        rounding.approaches(line, margin);
    }

    private static double fromWhole(double value) {
        return value - Math.rint(value);
    }
}
