package org.larkspur.gate.filter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Finds the comparisons that filter nothing. In a stable sigmoid, a clip or Huber's loss, a comparison only says which
 * formula computes a continuous function of one value. No row is taken or left, and {@code min} and {@code max} could spell
 * the same function. This is decided from the recipe alone, by running it on each side of each threshold.
 *
 * <p>A value stays <em>open</em> while it jumps at a threshold, or is zero on one side of it. A value's comparisons are
 * seams only if nothing open is summed, kept, or used with any other value of the row.
 */
final class ContinuityAnalysis {
    /** Published formulas for the normal distribution meet their mirror images only to eight or nine digits. */
    private static final double WIDEST_GAP = 0x1p-26;

    /** Of how far the function moves nearby. Otherwise small units, or a large offset, would make any jump look narrow. */
    private static final double WIDEST_SHARE_OF_RISE = 0x1p-20;

    private static final int STEPS_OF_SLOPE = 16;
    private static final int MOST_THRESHOLDS = 16;
    private static final int MOST_VALUES = 256;

    private enum Probe {
        FAR_BELOW,
        BELOW,
        AT,
        ABOVE,
        FAR_ABOVE;

        double near(double threshold) {
            double far = (Math.abs(threshold) + 1) / 3;
            return switch (this) {
                case FAR_BELOW -> threshold - far;
                case BELOW -> Math.nextDown(threshold);
                case AT -> threshold;
                case ABOVE -> Math.nextUp(threshold);
                case FAR_ABOVE -> threshold + far;
            };
        }
    }

    /**
     * A function of the subject, at each probe of each point.
     *
     * @param step whether it is made of the subject's comparisons and constants alone
     */
    private record Curve(double[][] at, boolean step, boolean jumps, boolean open) {}

    private final RowExpr subject;
    private final Uses uses;
    /** Each threshold for each of the subject's columns. */
    private final double[] points;

    private final Map<RowExpr, Curve> curves = new HashMap<>();

    /** @param released the values that are summed or kept */
    private record Uses(Map<RowExpr, List<RowExpr>> users, Set<RowExpr> released) {
        List<RowExpr> of(RowExpr value) {
            return users.getOrDefault(value, List.of());
        }
    }

    private ContinuityAnalysis(RowExpr subject, double[] points, Uses uses) {
        this.subject = subject;
        this.points = points;
        this.uses = uses;
    }

    /** The vectors inside an aggregate's operands that would pass for filters, but only join the pieces of a function. */
    static Set<RowExpr> in(List<RowExpr> operands) {
        Uses uses = new Uses(new HashMap<>(), new HashSet<>(operands));
        Map<RowExpr, Set<RowExpr>> comparisons = new HashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(operands)) {
            if (node.op() instanceof RowOp.Keep) {
                uses.released.add(node);
                continue;
            }
            node.inputs()
                    .forEach(input -> uses.users
                            .computeIfAbsent(input, _ -> new ArrayList<>())
                            .add(node));
            Threshold.of(node)
                    .ifPresent(threshold -> comparisons
                            .computeIfAbsent(threshold.subject(), _ -> new HashSet<>())
                            .add(node));
        }
        Set<RowExpr> continuity = new HashSet<>();
        comparisons.forEach((subject, tests) -> {
            if (tests.size() <= MOST_THRESHOLDS) {
                double[] points = tests.stream()
                        .flatMapToDouble(
                                test -> Threshold.of(test).orElseThrow().points())
                        .toArray();
                continuity.addAll(new ContinuityAnalysis(subject, points, uses).find());
            }
        });
        return continuity;
    }

    private List<RowExpr> find() {
        trace();
        boolean closed = curves.entrySet().stream()
                .filter(entry -> entry.getValue().open)
                .allMatch(entry -> staysInside(entry.getKey(), entry.getValue()));
        return closed
                ? curves.keySet().stream()
                        .filter(node -> curves.get(node).jumps)
                        .toList()
                : List.of();
    }

    /** A hinge drops rows from a sum or a product. As one term among others, as in a stable log-loss, it drops none. */
    private boolean staysInside(RowExpr node, Curve curve) {
        return !uses.released.contains(node)
                && uses.of(node).stream().allMatch(user -> curves.containsKey(user) || (!curve.jumps && adds(user)));
    }

    private static boolean adds(RowExpr node) {
        return node.op() instanceof RowOp.Binary(BinaryOp function)
                && (function == BinaryOp.ADD || function == BinaryOp.SUBTRACT);
    }

    /** Runs the subject's probes through all that is computed from it and from constants. */
    private void trace() {
        curves.put(subject, new Curve(tabulate((probe, i) -> probe.near(points[i])), false, false, false));
        Deque<RowExpr> waiting = new ArrayDeque<>(uses.of(subject));
        while (!waiting.isEmpty() && curves.size() < MOST_VALUES) {
            RowExpr node = waiting.poll();
            if (!curves.containsKey(node) && canFollow(node)) {
                curves.put(node, curveOf(node));
                waiting.addAll(uses.of(node));
            }
        }
    }

    /** It must have no jumps but at the thresholds, where the probes are. */
    private boolean canFollow(RowExpr node) {
        if (node.cols() != subject.cols()
                || !node.inputs().stream().allMatch(input -> isConstant(input) || curves.containsKey(input))) {
            return false;
        }
        return switch (node.op().unperturbed()) {
            case RowOp.Unary(UnaryOp function) -> !function.jumps() || isStep(node);
            case RowOp.Binary(BinaryOp function) -> !function.jumps() || isStep(node);
            case RowOp.Choose _ -> isLevel(node.input(0));
            default -> false;
        };
    }

    private boolean isStep(RowExpr node) {
        return Threshold.of(node).filter(test -> test.subject().equals(subject)).isPresent()
                || node.inputs().stream().allMatch(this::isLevel);
    }

    private boolean isLevel(RowExpr node) {
        return isConstant(node) || curves.get(node).step;
    }

    private static boolean isConstant(RowExpr node) {
        return node.op() instanceof RowOp.Constant;
    }

    private Curve curveOf(RowExpr node) {
        double[][] at = tabulate((probe, i) -> switch (node.op().unperturbed()) {
            case RowOp.Unary(UnaryOp function) -> function.apply(valueOf(node.input(0), probe, i));
            case RowOp.Binary(BinaryOp function) ->
                function.apply(valueOf(node.input(0), probe, i), valueOf(node.input(1), probe, i));
            default -> valueOf(node.input(valueOf(node.input(0), probe, i) != 0 ? 1 : 2), probe, i);
        });
        boolean jumps = IntStream.range(0, points.length)
                .anyMatch(i -> !meets(at, Probe.BELOW, i) || !meets(at, Probe.ABOVE, i));
        boolean vanishes = Stream.of(Probe.FAR_BELOW, Probe.FAR_ABOVE)
                .anyMatch(probe -> Arrays.stream(at[probe.ordinal()]).anyMatch(value -> value == 0));
        boolean fromOpen = node.inputs().stream().anyMatch(input -> !isConstant(input) && curves.get(input).open);
        return new Curve(at, isStep(node), jumps, jumps || (vanishes && fromOpen));
    }

    private boolean meets(double[][] at, Probe side, int i) {
        double value = at[Probe.AT.ordinal()][i];
        double gap = Math.abs(at[side.ordinal()][i] - value);
        return gap == 0
                || (Double.isFinite(gap)
                        && gap <= WIDEST_GAP * Math.abs(value) + STEPS_OF_SLOPE * Math.ulp(points[i])
                        && Stream.of(Probe.FAR_BELOW, Probe.FAR_ABOVE)
                                .anyMatch(far -> gap <= WIDEST_SHARE_OF_RISE * Math.abs(at[far.ordinal()][i] - value)));
    }

    private double valueOf(RowExpr node, Probe probe, int i) {
        return node.op() instanceof RowOp.Constant(Matrix row)
                ? row.get(0, i % row.cols())
                : curves.get(node).at[probe.ordinal()][i];
    }

    private double[][] tabulate(ToDoubleBiFunction<Probe, Integer> value) {
        return Stream.of(Probe.values())
                .map(probe -> IntStream.range(0, points.length)
                        .mapToDouble(i -> value.applyAsDouble(probe, i))
                        .toArray())
                .toArray(double[][]::new);
    }
}
