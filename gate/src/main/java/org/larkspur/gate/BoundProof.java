package org.larkspur.gate;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.bounds.Interval;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.gate.view.DatasetStatistics;
import org.larkspur.gate.view.ViewFinder;

/**
 * Shows from the ranges of a site's columns that no row breaks a {@link Bound}. Its count is then all the rows,
 * as a pass would have found, so the ranges save a pass and tell nobody anything.
 */
public final class BoundProof {
    /** Folded shifts and scales round otherwise than the script's own steps. */
    private static final double SLACK = 0x1p-30;

    private final DatasetStatistics datasets;
    private final Predicate<DatasetName> withoutInfinities;
    private final Map<RowExpr, ColumnView> views;
    private final Map<RowExpr, Interval> intervals = new IdentityHashMap<>();

    /** Of the cells that are not NaN. */
    private final Map<RowExpr, Interval> present = new IdentityHashMap<>();

    private BoundProof(
            DatasetStatistics datasets, Predicate<DatasetName> withoutInfinities, Map<RowExpr, ColumnView> views) {
        this.datasets = datasets;
        this.withoutInfinities = withoutInfinities;
        this.views = views;
    }

    /**
     * Empty if the fragment needs a pass.
     *
     * @param withoutInfinities the datasets whose cells are known to be finite or missing
     */
    public static Optional<Verdict> settle(
            Rules rules, DatasetStatistics datasets, Predicate<DatasetName> withoutInfinities, Fragment fragment) {
        return Bound.countedBy(fragment)
                .filter(bound -> fragment.cohort().filters().isEmpty() && holds(datasets, withoutInfinities, bound))
                .map(_ -> {
                    ReleaseGate gate = new ReleaseGate(rules, 1, 1, Optional.empty());
                    gate.everyRow(0, datasets.rows(fragment.cohort().base()));
                    return gate.verdict();
                });
    }

    /** The fragment, or one with the same answer that only counts the cohort. */
    public static Fragment simplify(
            DatasetStatistics datasets, Predicate<DatasetName> withoutInfinities, Fragment fragment) {
        return Bound.countedBy(fragment)
                .filter(bound -> holds(datasets, withoutInfinities, bound))
                .map(_ -> Bound.countOfAll(fragment.cohort()))
                .orElse(fragment);
    }

    public static boolean holds(DatasetStatistics datasets, Predicate<DatasetName> withoutInfinities, Bound bound) {
        List<RowExpr> nodes = RowExpr.inputsFirst(List.of(bound.value()));
        if (nodes.stream().anyMatch(node -> node.op() instanceof RowOp.Keep)) {
            return false;
        }
        BoundProof proof = new BoundProof(datasets, withoutInfinities, ViewFinder.among(nodes));
        nodes.stream().filter(node -> !proof.views.containsKey(node)).forEach(proof::intervalOf);
        return proof.intervalOf(bound.value()).size() <= bound.limit();
    }

    /** The node's inputs are views, or have been here before. */
    private Interval intervalOf(RowExpr node) {
        Interval interval = intervals.get(node);
        if (interval == null) {
            ColumnView view = views.get(node);
            if (view != null) {
                interval = hull(view, false);
            } else if (node.op() instanceof RowOp.Product(Matrix factor) && views.containsKey(node.input(0))) {
                interval = product(columnsOf(views.get(node.input(0)), false), factor);
            } else {
                interval = Interval.of(
                        node, node.inputs().stream().map(this::intervalOf).toList());
            }
            if (Interval.fillsMissing(node) && presentIn(node.input(2)).isFinite()) {
                interval = intervalOf(node.input(1)).or(presentIn(node.input(2)));
            } else if (view == null
                    && !interval.isFinite()
                    && keepsGaps(node.op().unperturbed())) {
                present.put(
                        node,
                        Interval.of(
                                node,
                                node.inputs().stream().map(this::presentIn).toList()));
            }
            intervals.put(node, interval);
        }
        return interval;
    }

    private Interval presentIn(RowExpr node) {
        ColumnView view = views.get(node);
        return view == null
                ? present.getOrDefault(node, intervalOf(node))
                : present.computeIfAbsent(
                        node,
                        _ -> hull(view, view.dataset().filter(withoutInfinities).isPresent()));
    }

    /** Whether a NaN among its inputs gives NaN, or else what some number in its place would. */
    private static boolean keepsGaps(RowOp op) {
        return op instanceof RowOp.Select
                || op instanceof RowOp.Concat
                || op instanceof RowOp.Unary
                || op instanceof RowOp.Binary;
    }

    private Interval hull(ColumnView view, boolean skipsGaps) {
        return Arrays.stream(columnsOf(view, skipsGaps)).reduce(Interval::or).orElseThrow();
    }

    private static Interval product(Interval[] columns, Matrix factor) {
        double largest = 0;
        for (int col = 0; col < factor.cols(); col++) {
            double sum = 0;
            for (int row = 0; row < columns.length; row++) {
                sum += columns[row].size() * Math.abs(factor.get(row, col));
            }
            largest = Math.max(largest, sum);
        }
        return Interval.upTo(largest);
    }

    private Interval[] columnsOf(ColumnView view, boolean skipsGaps) {
        Interval[] columns = new Interval[view.cols()];
        Arrays.setAll(
                columns,
                col -> view.columns()[col] == ColumnView.CONSTANT
                        ? Interval.around(view.scales()[col])
                        : column(
                                datasets.statistics(view.dataset().orElseThrow(), view.columns()[col]),
                                view.shifts()[col],
                                view.scales()[col],
                                skipsGaps));
        return columns;
    }

    private static Interval column(ColumnStatistics cells, double shift, double scale, boolean skipsGaps) {
        double slack = SLACK * Math.abs(shift);
        return (cells.nonFinite() > 0 && !skipsGaps) || cells.size() > SafeRange.LARGEST
                ? Interval.UNKNOWN
                : Interval.around(scale * (cells.min() - shift - slack), scale * (cells.max() - shift + slack));
    }
}
