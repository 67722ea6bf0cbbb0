package org.larkspur.planner.linear;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Tries a residual on made-up rows, to see which way it goes as the score rises. So it does not matter how the script
 * spells its sigmoid, or whether its labels are 0 and 1.
 */
final class SlopeTrial {
    private static final int MOST_STORED_VALUES = 3;

    /** Flags, signs, and others on both sides of each. The first few are not negative. */
    private static final double[] STORED = {0, 1, 0.37, 2.9, -1, -0.61, -4.3};

    private static final int NOT_NEGATIVE = 4;
    private static final double ROUNDING = 1e-12;

    /** From -724 to 724, and ever closer towards zero, so that a turn is seen on any scale. */
    private static final double[] SCORES = IntStream.rangeClosed(-70, 70)
            .mapToDouble(at -> Math.signum(at) * Math.pow(2, Math.abs(at) / 2.0 - 25.5))
            .toArray();

    private final RowExpr score;
    private final List<RowExpr> steps;
    private final int[][] inputs;
    private final List<RowExpr> stored;
    private final double[] values;

    SlopeTrial(RowExpr residual, RowExpr score) {
        Set<RowExpr> reached = new HashSet<>();
        RowExpr.inputsFirst(List.of(residual), node -> !reached.add(node) || !isCellwise(node));
        this.score = score;
        this.steps = RowExpr.inputsFirst(List.of(residual)).stream()
                .filter(reached::contains)
                .distinct()
                .toList();
        this.inputs = steps.stream()
                .map(step -> step.inputs().stream().mapToInt(steps::indexOf).toArray())
                .toArray(int[][]::new);
        this.stored = steps.stream()
                .filter(step -> !isCellwise(step) && !step.equals(score))
                .toList();
        this.values = new double[steps.size()];
    }

    /** Empty if it goes both ways, even where no stored value is negative. */
    Optional<Gradient> gradient() {
        boolean opaque = !steps.contains(score) || RowExpr.inputsFirst(stored).contains(score);
        if (opaque || stored.size() > MOST_STORED_VALUES) {
            return Optional.empty();
        }
        for (long choice = 0; choice < 1 << stored.size(); choice++) {
            BitSet unsigned = BitSet.valueOf(new long[] {choice});
            Set<Integer> slopes = new HashSet<>();
            tryRows(0, unsigned, slopes);
            if (slopes.size() == 1) {
                List<Bound> premises = unsigned.stream()
                        .mapToObj(at -> new Bound(stored.get(at).zip(BinaryOp.MIN, RowExpr.constant(0)), 0))
                        .toList();
                return Optional.of(
                        new Gradient(score.input(0), slopes.iterator().next(), premises));
            }
        }
        return Optional.empty();
    }

    /** Gives each stored value from the next one on all its made-up values, and notes which ways the residual goes. */
    private void tryRows(int next, BitSet unsigned, Set<Integer> slopes) {
        if (next < stored.size()) {
            for (int i = 0; i < (unsigned.get(next) ? NOT_NEGATIVE : STORED.length) && slopes.size() < 2; i++) {
                values[steps.indexOf(stored.get(next))] = STORED[i];
                tryRows(next + 1, unsigned, slopes);
            }
            return;
        }
        double usual = Math.abs(residualAt(1)) + Math.abs(residualAt(-1));
        double before = Double.NaN;
        for (double madeUp : SCORES) {
            double residual = residualAt(madeUp);
            if (Math.abs(residual - before) > ROUNDING * (Math.abs(residual) + (Double.isFinite(usual) ? usual : 0))) {
                slopes.add(residual > before ? 1 : -1);
            }
            before = residual;
        }
    }

    private double residualAt(double madeUp) {
        for (int at = 0; at < values.length; at++) {
            int[] in = inputs[at];
            values[at] = switch (steps.get(at).op()) {
                case RowOp.Constant(Matrix row) -> row.get(0, 0);
                case RowOp.Unary(UnaryOp function) -> function.apply(values[in[0]]);
                case RowOp.Binary(BinaryOp function) -> function.apply(values[in[0]], values[in[1]]);
                case RowOp.Choose _ -> values[in[values[in[0]] != 0 ? 1 : 2]];
                default -> steps.get(at).equals(score) ? madeUp : values[at];
            };
        }
        return values[values.length - 1];
    }

    private static boolean isCellwise(RowExpr node) {
        return switch (node.op()) {
            case RowOp.Constant _, RowOp.Unary _, RowOp.Binary _, RowOp.Choose _ -> true;
            default -> false;
        };
    }
}
