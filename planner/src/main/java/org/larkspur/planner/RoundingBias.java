package org.larkspur.planner;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Demand;
import org.larkspur.planner.rewrite.BiasRowSums;

/**
 * The way that one run's sums within a row lean. A loop that searches for a cut-off would follow a steady lean, and end
 * on either side of the tie by chance. So once a line's thresholds move by less than the lean, it changes sides there.
 * The search cannot follow any more, and two twins end on opposite sides.
 */
final class RoundingBias {
    private static final double STALLED = 0x1p-50;
    private static final int MOST_STEPS = 256;

    private final int lean;
    private final BiasRowSums steady;
    private final BiasRowSums opposite;
    private final Map<Integer, double[]> lastNumbers = new HashMap<>();
    private final Set<Integer> stalledLines = new HashSet<>();

    /** @param lean up (1), down (-1), or not at all (0) */
    RoundingBias(int lean) {
        this.lean = lean;
        this.steady = BiasRowSums.by(lean);
        this.opposite = BiasRowSums.by(-lean);
    }

    Fragment fragmentOf(Demand demand) {
        if (lean == 0 || !(demand.fragment() instanceof Fragment.Sums)) {
            return steady.apply(demand.fragment());
        }
        double[] numbers = numbersIn(demand.fragment());
        if (barelyMoved(lastNumbers.put(demand.line(), numbers), numbers)) {
            stalledLines.add(demand.line());
        }
        return (stalledLines.contains(demand.line()) ? opposite : steady).apply(demand.fragment());
    }

    /** The script's values as they occur in its aggregates. */
    Collection<RowExpr> formsOf(Collection<RowExpr> values) {
        return steady.apply(values);
    }

    private static boolean barelyMoved(double[] before, double[] now) {
        return before != null
                && before.length == now.length
                && !Arrays.equals(before, now)
                && IntStream.range(0, now.length)
                        .allMatch(at -> Math.abs(now[at] - before[at]) <= STALLED * Math.abs(now[at]));
    }

    private static double[] numbersIn(Fragment fragment) {
        int[] steps = {0};
        return RowExpr.inputsFirst(fragment.roots(), _ -> steps[0]++ > MOST_STEPS).stream()
                .flatMapToDouble(node -> node.op() instanceof RowOp.Constant(Matrix row)
                        ? Arrays.stream(row.values())
                        : DoubleStream.empty())
                .toArray();
    }
}
