package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.RangeCheck.Step;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.CellNames;
import org.larkspur.kernels.ranges.LooseZeros;
import org.larkspur.kernels.ranges.RangedMatrix;

/** The ranges of the values in one run's recipes. They go by the very arrays, since a literal may have the same bits. */
final class BroadcastRanges {
    private static final int MOST_SINGLE_CELLS = 1 << 14;

    private static final int STEPS_OF_A_SHORT_RECIPE = 1024;
    private static final Step EXACT = new Step(List.of(), Step.EXACT);
    private static final SingleCell EXACT_CELL = new SingleCell(List.of(), CellNames.NONE);

    private final Map<double[], Step> endsOf = new WeakHashMap<>();
    private final KnownExtremes extremes = new KnownExtremes(this::endsOf);

    /** A recipe may cut a few cells from a row of them, which makes a new array. Those are found by their values. */
    private final Map<Double, SingleCell> singleCells = new HashMap<>();

    private final Set<double[]> withLooseZeros = Collections.newSetFromMap(new WeakHashMap<>());

    private long unnamed;
    private boolean forgot;
    private boolean guessed;
    private boolean missedAfterForgetting;

    /** It has no name if two values of its row had these bits. */
    private record SingleCell(List<Double> ends, double name) {}

    private record Key(Lineage node, Step step) {}

    void add(RangedMatrix value, Optional<Matrix> errors) {
        if (value.isExact()) {
            endsOf.put(value.value().values(), EXACT);
            return;
        }
        List<double[]> parts =
                new ArrayList<>(List.of(value.full().low(), value.full().high()));
        if (!value.kink().arePoints() || errors.isPresent()) {
            parts.addAll(List.of(value.kink().low(), value.kink().high()));
        }
        errors.ifPresent(samples -> parts.add(samples.values()));
        double[] cells = parts.stream().flatMapToDouble(Arrays::stream).toArray();
        Matrix ends = new Matrix(cells.length / value.size(), value.size(), cells);
        double[] names = new double[value.size()];
        Arrays.setAll(names, value::name);
        endsOf.put(value.value().values(), ranged(ends, names));
        if (singleCells.size() > MOST_SINGLE_CELLS) {
            singleCells.clear();
            forgot = true;
        }
        Map<Double, Double> unique = new HashMap<>();
        for (int cell = 0; value.rows() == 1 && value.cols() > 1 && cell < value.size(); cell++) {
            int col = cell;
            if (value.full().get(cell).isOpen()) {
                double name = unique.merge(
                        value.value().values()[cell],
                        names[cell],
                        (one, other) -> one.equals(other) ? one : CellNames.NONE);
                singleCells.put(
                        value.value().values()[cell],
                        new SingleCell(
                                IntStream.range(0, Math.min(ends.rows(), 4))
                                        .mapToObj(row -> ends.get(row, col))
                                        .toList(),
                                name));
            }
        }
    }

    /** A zero in the value may have the other sign in another engine. */
    void addLooseZero(Matrix value) {
        withLooseZeros.add(value.values());
    }

    /** Whether some check has ranges that were found by a cell's value, and so may be another cell's. */
    boolean hasGuessed() {
        return guessed;
    }

    /** Whether some cell may have been taken for exact because there was no room to remember its range. */
    boolean mayHaveForgotten() {
        return missedAfterForgetting;
    }

    private static Step ranged(Matrix ends, double[] names) {
        return new Step(List.of(), ends, Matrix.row(names), Step.EXACT);
    }

    /** If the aggregate is an extreme, later checks know it for the same value as the row that it came from. */
    RangedMatrix traced(Fragment aggregate, RangedMatrix ranges) {
        return extremes.named(aggregate, ranges);
    }

    /** Whether the cell is an extreme that is a clamp's exact bound, or that of an exact column beside rounded ones. */
    boolean isExactExtreme(Fragment aggregate, int col, double value) {
        if (!(aggregate instanceof Fragment.Extremes all) || all.resultCols() > KnownExtremes.MOST_COLUMNS) {
            return false;
        }
        Fragment single = new Fragment.Extremes(all.cohort(), all.input().column(col), all.greatest());
        return extremes.isBound(all.input(), col, value)
                || checkOf(single, RangeCheck.Scope.KINK, Matrix.scalar(0))
                        .map(check -> !check.rounded()[check.roots().getFirst()])
                        .orElse(false);
    }

    /** Empty if the recipe is long, as one is that a loop carries on. */
    Optional<RangeCheck> checkOf(Fragment aggregate, RangeCheck.Scope scope, Matrix allowance) {
        return checkOf(aggregate, scope, allowance, STEPS_OF_A_SHORT_RECIPE);
    }

    Optional<RangeCheck> checkOf(Fragment aggregate, RangeCheck.Scope scope, Matrix allowance, int mostSteps) {
        int[] visits = {0};
        List<RowExpr> nodes = RowExpr.inputsFirst(aggregate.roots(), _ -> ++visits[0] > mostSteps);
        if (visits[0] > mostSteps) {
            return Optional.empty();
        }
        List<Step> steps = new ArrayList<>();
        Map<Key, Integer> distinct = new HashMap<>();
        Map<RowExpr, Integer> positions = new IdentityHashMap<>();
        Set<RowExpr> divisors = withLooseZeros.isEmpty() ? Set.of() : LooseZeros.reachingADivisor(nodes);
        for (RowExpr node : nodes) {
            Step sent = endsOf(node);
            if (node.op() instanceof RowOp.Constant(Matrix row)
                    && withLooseZeros.contains(row.values())
                    && divisors.contains(node)) {
                sent = withZerosOfEitherSign(row, sent);
            }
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

    /** A site takes a range of 0 and -0 for a point, so each zero reaches a little way to both sides. */
    private static Step withZerosOfEitherSign(Matrix value, Step sent) {
        double[] cells = value.values();
        Matrix ends = sent.isRanged() ? sent.ends() : Cellwise.tabulate(2, cells.length, (_, cell) -> cells[cell]);
        Cellwise.Cell end = (row, cell) -> row < 2 && ends.get(0, cell) == 0 && ends.get(1, cell) == 0
                ? (row == 0 ? -Double.MIN_NORMAL : Double.MIN_NORMAL)
                : ends.get(row, cell);
        return new Step(List.of(), Cellwise.tabulate(ends.rows(), ends.cols(), end), sent.names(), Step.EXACT);
    }

    @SuppressWarnings("ReferenceEquality")
    Step endsOf(RowExpr node) {
        return CanonicalText.broadcastOf(node.op())
                .filter(_ -> node != RowExpr.ONE)
                .map(value -> Optional.ofNullable(endsOf.get(value.values())).orElseGet(() -> byValue(value.values())))
                .orElse(EXACT);
    }

    /** Two equal cells may be two values, so their errors are never taken for related. */
    private Step byValue(double[] values) {
        List<SingleCell> known = Arrays.stream(values)
                .mapToObj(value -> singleCells.getOrDefault(value, EXACT_CELL))
                .toList();
        int rows = known.stream().mapToInt(cell -> cell.ends.size()).max().orElse(0);
        guessed |= rows > 0 || forgot;
        missedAfterForgetting |= forgot && known.contains(EXACT_CELL);
        Cellwise.Cell end = (row, cell) ->
                row < known.get(cell).ends.size() ? known.get(cell).ends.get(row) : values[cell];
        return rows == 0
                ? EXACT
                : ranged(
                        Cellwise.tabulate(rows, values.length, end),
                        known.stream()
                                .mapToDouble(
                                        cell -> cell.name == CellNames.NONE ? CellNames.of(0, ++unnamed) : cell.name)
                                .toArray());
    }
}
