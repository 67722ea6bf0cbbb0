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
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;

/**
 * Proves that the comparisons of one value with constants filter nothing, as in a clip, a stable sigmoid or Huber's loss.
 *
 * <p>Suppose that a recipe computes f(z) where z > c, and g(z) elsewhere, and reads nothing else of the row. If f(c) = g(c),
 * it equals f(max(z, c)) + g(min(z, c)) - f(c) for every z. That has no comparison, and the rules allow it. So the proof
 * puts c for z, folds the constants once for each outcome of the comparison, and requires equal results. It reads no row,
 * and tries no other value of z.
 */
final class Piecewise {
    private static final int MOST_THRESHOLDS = 16;
    private static final int MOST_VALUES = 256;
    /** Each breakpoint has three cases: the formulas that hold below it, at it, and above it. */
    private static final int CASES = 3;

    /**
     * A function of the subject, folded in each case of each breakpoint.
     *
     * @param flat whether the case's formula is a constant
     * @param step whether it is made of the subject's comparisons and constants alone
     * @param open whether it may still act as a filter: it jumps, or is a hinge of a stored column
     */
    private record Folded(double[] values, boolean[] flat, boolean step, boolean jumps, boolean open) {}

    /** @param released the values that are summed or kept */
    private record Uses(Map<RowExpr, List<RowExpr>> users, Set<RowExpr> released) {
        List<RowExpr> of(RowExpr value) {
            return users.getOrDefault(value, List.of());
        }
    }

    private final RowExpr subject;
    private final Uses uses;
    private final int cases;
    /** Whether the subject is a dataset's own column. Then {@code x * (x > 0)} is plainly meant to leave rows out. */
    private final boolean stored;

    private final Map<RowExpr, Folded> folded = new HashMap<>();

    /** @param breakpoints each threshold for each of the subject's columns */
    private Piecewise(RowExpr subject, double[] breakpoints, Uses uses) {
        this.subject = subject;
        this.uses = uses;
        this.stored = ColumnView.of(subject).isPresent();
        this.cases = CASES * breakpoints.length;
        double[] values = new double[cases];
        Arrays.setAll(values, k -> breakpoints[k / CASES]);
        folded.put(subject, new Folded(values, new boolean[cases], false, false, false));
    }

    /** The comparisons, and the pieces made from them, that are used only to build functions whose pieces meet. */
    static Set<RowExpr> jointsIn(List<RowExpr> operands) {
        Uses uses = new Uses(new HashMap<>(), new HashSet<>(operands));
        Map<RowExpr, Set<RowExpr>> comparisons = new HashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(operands)) {
            if (node.op() instanceof RowOp.Keep) {
                uses.released.add(node);
                continue;
            }
            for (RowExpr input : node.inputs()) {
                uses.users.computeIfAbsent(input, _ -> new ArrayList<>()).add(node);
            }
            Threshold.of(node)
                    .ifPresent(threshold -> comparisons
                            .computeIfAbsent(threshold.subject(), _ -> new HashSet<>())
                            .add(node));
        }
        Set<RowExpr> joints = new HashSet<>();
        comparisons.forEach((subject, tests) -> {
            if (tests.size() <= MOST_THRESHOLDS) {
                double[] breakpoints = tests.stream()
                        .flatMapToDouble(
                                test -> Threshold.of(test).orElseThrow().points())
                        .toArray();
                joints.addAll(new Piecewise(subject, breakpoints, uses).joints());
            }
        });
        return joints;
    }

    /** The most heap that {@link #jointsIn} takes at one time, for operands with these nodes. */
    static long mostBytes(List<RowExpr> nodes) {
        Map<Integer, Integer> nodesOfWidth = new HashMap<>();
        Map<RowExpr, Integer> pointsOfAColumn = new HashMap<>();
        for (RowExpr node : nodes) {
            if (!isConstant(node)) {
                nodesOfWidth.merge(node.cols(), 1, Integer::sum);
            }
            Threshold.of(node)
                    .ifPresent(test -> pointsOfAColumn.merge(test.subject(), test.ofMagnitude() ? 2 : 1, Integer::sum));
        }
        long most = 0;
        for (Map.Entry<RowExpr, Integer> subject : pointsOfAColumn.entrySet()) {
            int cols = subject.getKey().cols();
            long cases = (long) CASES * cols * Math.min(subject.getValue(), 2 * MOST_THRESHOLDS);
            long values = Math.min(MOST_VALUES, nodesOfWidth.getOrDefault(cols, 0));
            most = Math.max(most, cases * values * (Double.BYTES + 1));
        }
        return most;
    }

    private List<RowExpr> joints() {
        Deque<RowExpr> waiting = new ArrayDeque<>(uses.of(subject));
        while (!waiting.isEmpty() && folded.size() < MOST_VALUES) {
            RowExpr node = waiting.poll();
            if (!folded.containsKey(node) && canFold(node)) {
                folded.put(node, fold(node));
                waiting.addAll(uses.of(node));
            }
        }
        return folded.keySet().stream().anyMatch(this::escapes)
                ? List.of()
                : folded.keySet().stream()
                        .filter(node -> folded.get(node).jumps)
                        .toList();
    }

    /** A hinge drops rows from a sum or a product. As one term among others, as in a stable log-loss, it drops none. */
    private boolean escapes(RowExpr node) {
        Folded value = folded.get(node);
        return value.open
                && (uses.released.contains(node)
                        || uses.of(node).stream()
                                .anyMatch(user -> !folded.containsKey(user) && (value.jumps || !adds(user))));
    }

    private static boolean adds(RowExpr node) {
        return is(node, BinaryOp.ADD) || is(node, BinaryOp.SUBTRACT);
    }

    /** It must be a function of the subject alone, and hold no test but the subject's comparisons. */
    private boolean canFold(RowExpr node) {
        if (node.cols() != subject.cols()
                || !node.inputs().stream().allMatch(input -> isConstant(input) || folded.containsKey(input))) {
            return false;
        }
        boolean step = compares(node) || node.inputs().stream().allMatch(this::isStep);
        return switch (node.op().unperturbed()) {
            case RowOp.Unary(UnaryOp function) -> step || !function.jumps();
            case RowOp.Binary(BinaryOp function) ->
                (step || !function.jumps()) && (function == BinaryOp.POWER || is(node, function));
            case RowOp.Choose _ -> isStep(node.input(0));
            default -> false;
        };
    }

    private Folded fold(RowExpr node) {
        boolean compares = compares(node);
        List<Folded> inputs = node.inputs().stream().map(this::foldedOrConstant).toList();
        double[] values = new double[cases];
        boolean[] flat = new boolean[cases];
        boolean hasZeroPiece = false;
        for (int k = 0; k < cases; k++) {
            values[k] = compares ? outcome(node, inputs, k) : apply(node, inputs, k);
            flat[k] = compares || isFlat(node, inputs, k);
            hasZeroPiece |= flat[k] && values[k] == 0;
        }
        if (Approximations.joinedBy(node, subject)) {
            Arrays.setAll(values, k -> Approximations.meet(values[k], values[at(k)]) ? values[at(k)] : values[k]);
        }
        boolean jumps = (compares || inputs.stream().anyMatch(Folded::jumps))
                && IntStream.range(0, cases).anyMatch(k -> values[k] != values[at(k)] || Double.isInfinite(values[k]));
        boolean open = jumps || (stored && hasZeroPiece && inputs.stream().anyMatch(Folded::open));
        return new Folded(values, flat, compares || inputs.stream().allMatch(Folded::step), jumps, open);
    }

    /** The case that holds at the same breakpoint itself. */
    private static int at(int k) {
        return k - k % CASES + 1;
    }

    /** Where the two sides are equal, the case says which is to count as the greater. */
    private double outcome(RowExpr comparison, List<Folded> inputs, int k) {
        int own = inputs.size() == 2 && isConstant(comparison.input(0)) ? 1 : 0;
        double point = folded.get(subject).values[k];
        int side = k - at(k);
        double tie =
                comparison.input(own).equals(subject) ? side : point == 0 ? Math.abs(side) : side * Math.signum(point);
        double value = inputs.get(own).values[k];
        double level = inputs.size() == 1 ? 0 : inputs.get(1 - own).values[k];
        double order = value == level ? tie : Math.signum(value - level);
        return comparison.op() instanceof RowOp.Binary(BinaryOp function)
                ? function.apply(own == 0 ? order : -order, 0)
                : order;
    }

    private static double apply(RowExpr node, List<Folded> inputs, int k) {
        double first = inputs.getFirst().values[k];
        return switch (node.op().unperturbed()) {
            case RowOp.Unary(UnaryOp function) -> function.apply(first);
            case RowOp.Binary(BinaryOp function) -> function.apply(first, inputs.get(1).values[k]);
            default -> inputs.get(first != 0 ? 1 : 2).values[k];
        };
    }

    private static boolean isFlat(RowExpr node, List<Folded> inputs, int k) {
        Folded first = inputs.getFirst();
        Folded last = inputs.getLast();
        if (node.op() instanceof RowOp.Choose) {
            return inputs.get(first.values[k] != 0 ? 1 : 2).flat[k];
        }
        boolean zeroFactor = (first.flat[k] && first.values[k] == 0) || (last.flat[k] && last.values[k] == 0);
        return (first.flat[k] && last.flat[k])
                || (zeroFactor && (is(node, BinaryOp.MULTIPLY) || is(node, BinaryOp.DIVIDE)));
    }

    private Folded foldedOrConstant(RowExpr node) {
        if (!(node.op() instanceof RowOp.Constant(Matrix row))) {
            return folded.get(node);
        }
        double[] values = new double[cases];
        Arrays.setAll(values, k -> row.get(0, k / CASES % row.cols()));
        boolean[] flat = new boolean[cases];
        Arrays.fill(flat, true);
        return new Folded(values, flat, true, false, false);
    }

    private boolean compares(RowExpr node) {
        return Threshold.of(node).filter(test -> test.subject().equals(subject)).isPresent();
    }

    private boolean isStep(RowExpr node) {
        return isConstant(node) || folded.get(node).step;
    }

    private static boolean isConstant(RowExpr node) {
        return node.op() instanceof RowOp.Constant;
    }

    static boolean is(RowExpr node, BinaryOp function) {
        return node.op().equals(new RowOp.Binary(function));
    }
}
