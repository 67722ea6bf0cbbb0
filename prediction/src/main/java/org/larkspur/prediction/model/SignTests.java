package org.larkspur.prediction.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The steps of a link that turn on the sign of its score, such as {@code abs(z)}, {@code max(z, 0)} and {@code z > 0}.
 * Careful scripts use them to choose between two formulas for one smooth function, so that neither overflows.
 */
final class SignTests {
    private static final double ROUNDING = 1e-14;

    private SignTests() {}

    /** The numbers of those steps if the link would be the same with each of them decided the other way, or else none. */
    static BitSet withoutEffect(LinkFunction link, List<double[]> rows) {
        BitSet tests = in(link);
        for (int exponent = -20; exponent <= 10 && !tests.isEmpty(); exponent++) {
            for (double score : new double[] {Math.scalb(1.0, exponent), Math.scalb(-1.0, exponent)}) {
                if (rows.stream().anyMatch(row -> differ(link.trace(score, row), link.trace(score, row, tests)))) {
                    return new BitSet();
                }
            }
        }
        return tests;
    }

    /** What a test would give for a score of the other sign, continued to this one. */
    static double reversed(RowOp test, double value, double sumOfInputs) {
        return switch (test) {
            case RowOp.Binary(BinaryOp function) -> function.isLogical() ? 1 - value : sumOfInputs - value;
            default -> -value;
        };
    }

    private static boolean differ(double[] one, double[] other) {
        double size = IntStream.range(0, one.length)
                .filter(step -> one[step] != other[step])
                .mapToDouble(step -> Math.max(Math.abs(one[step]), Math.abs(other[step])))
                .max()
                .orElse(0);
        return Math.abs(one[one.length - 1] - other[other.length - 1]) > ROUNDING * size;
    }

    private static BitSet in(LinkFunction link) {
        BitSet ofScore = new BitSet();
        BitSet proportional = new BitSet();
        BitSet tests = new BitSet();
        ofScore.set(0);
        proportional.set(0);
        for (int step = link.firstComputed(); step < link.steps().size(); step++) {
            RowExpr node = link.steps().get(step);
            int[] moving =
                    Arrays.stream(link.inputsOf(step)).filter(ofScore::get).toArray();
            ofScore.set(step, moving.length > 0);
            if (moving.length == 1 && proportional.get(moving[0])) {
                switch (node.op()) {
                    case RowOp.Unary(UnaryOp function) -> {
                        proportional.set(step, function == UnaryOp.NEGATE);
                        tests.set(step, function == UnaryOp.ABS || function == UnaryOp.SIGN);
                    }
                    case RowOp.Binary(BinaryOp function) -> {
                        proportional.set(step, function == BinaryOp.MULTIPLY);
                        tests.set(step, isOrdering(function) && node.inputs().contains(RowExpr.constant(0)));
                    }
                    default -> {}
                }
            }
        }
        return tests;
    }

    private static boolean isOrdering(BinaryOp function) {
        return switch (function) {
            case MIN, MAX, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            default -> false;
        };
    }
}
