package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.RangeCheck.Step;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.CellNames;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/** The ranges of the values in one run's recipes. They go by the very arrays, since a literal may have the same bits. */
final class BroadcastRanges {
    private static final int MOST_SINGLE_CELLS = 1 << 14;

    private static final Step EXACT = new Step(List.of(), Step.EXACT);

    private final Map<double[], Step> endsOf = new WeakHashMap<>();
    private final KnownExtremes extremes = new KnownExtremes(this::endsOf);

    /** A recipe may cut a few cells from a row of them, which makes a new array. Those are found by their values. */
    private final Map<Double, double[]> singleCells = new HashMap<>();

    private record Key(Lineage node, Step step) {}

    void add(RangedMatrix value) {
        if (value.isExact()) {
            endsOf.put(value.value().values(), EXACT);
            return;
        }
        List<double[]> rows = Stream.of(value.full(), value.kink())
                .filter(ends -> !ends.arePoints())
                .flatMap(ends -> Stream.of(ends.low(), ends.high()))
                .toList();
        double[] cells = new double[rows.size() * value.size()];
        for (int row = 0; row < rows.size(); row++) {
            System.arraycopy(rows.get(row), 0, cells, row * value.size(), value.size());
        }
        double[] names = new double[value.size()];
        Arrays.setAll(names, value::name);
        endsOf.put(value.value().values(), ranged(new Matrix(rows.size(), value.size(), cells), names));
        if (singleCells.size() > MOST_SINGLE_CELLS) {
            singleCells.clear();
        }
        for (int cell = 0; value.rows() == 1 && value.cols() > 1 && cell < value.size(); cell++) {
            Range full = value.full().get(cell);
            Range kink = value.kink().get(cell);
            if (full.isOpen()) {
                singleCells.put(
                        value.value().values()[cell],
                        new double[] {full.low(), full.high(), kink.low(), kink.high(), names[cell]});
            }
        }
    }

    private static Step ranged(Matrix ends, double[] names) {
        return new Step(List.of(), ends, Matrix.row(names), Step.EXACT);
    }

    /** If the aggregate is an extreme, later checks know it for the same value as the row that it came from. */
    RangedMatrix traced(Fragment aggregate, RangedMatrix ranges) {
        return extremes.named(aggregate, ranges);
    }

    /** Empty if the recipe is too long, as one is that a loop carries on. */
    Optional<RangeCheck> checkOf(Fragment aggregate, RangeCheck.Scope scope, Matrix allowance) {
        int[] visits = {0};
        List<RowExpr> nodes = RowExpr.inputsFirst(aggregate.roots(), _ -> ++visits[0] > RangeCheck.MOST_STEPS);
        if (visits[0] > RangeCheck.MOST_STEPS) {
            return Optional.empty();
        }
        List<Step> steps = new ArrayList<>();
        Map<Key, Integer> distinct = new HashMap<>();
        Map<RowExpr, Integer> positions = new IdentityHashMap<>();
        for (RowExpr node : nodes) {
            Step sent = endsOf(node);
            Step step = new Step(
                    node.inputs().stream().map(positions::get).toList(), sent.ends(), sent.names(), extremes.of(node));
            positions.put(node, distinct.computeIfAbsent(new Key(node.lineage(), step), _ -> {
                steps.add(step);
                return steps.size() - 1;
            }));
        }
        return Optional.of(new RangeCheck(
                aggregate,
                scope,
                steps,
                aggregate.roots().stream().map(positions::get).toList(),
                allowance));
    }

    @SuppressWarnings("ReferenceEquality")
    private Step endsOf(RowExpr node) {
        return CanonicalText.broadcastOf(node.op())
                .filter(_ -> node != RowExpr.ONE)
                .map(value -> Optional.ofNullable(endsOf.get(value.values())).orElseGet(() -> byValue(value.values())))
                .orElse(EXACT);
    }

    private Step byValue(double[] values) {
        double[] ends = new double[4 * values.length];
        double[] names = new double[values.length];
        boolean ranged = false;
        boolean kinked = false;
        for (int cell = 0; cell < values.length; cell++) {
            double[] known = singleCells.get(values[cell]);
            names[cell] = known == null ? CellNames.NONE : known[4];
            ranged |= known != null;
            kinked |= known != null && known[2] < known[3];
            for (int row = 0; row < 4; row++) {
                ends[row * values.length + cell] = known == null ? values[cell] : known[row];
            }
        }
        int rows = kinked ? 4 : 2;
        return ranged
                ? ranged(new Matrix(rows, values.length, Arrays.copyOf(ends, rows * values.length)), names)
                : EXACT;
    }
}
