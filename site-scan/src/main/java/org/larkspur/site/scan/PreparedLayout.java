package org.larkspur.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.ColumnCurve;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.scan.ColumnPreparer;
import org.larkspur.kernels.scan.Lanes;

/**
 * Where a {@link Design}'s curves come from, and where its columns lie in a prepared row. Curves of one {@link CurveShape} that cover
 * much of a dataset are taken from that shape of the whole dataset, which all jobs share. The others are the design's own.
 * A prepared row has the columns of each of those in turn, then the constants, and then zeros. It does not depend on the data.
 *
 * @param places for each of the design's columns
 * @param firstConstant the place at which the tail begins
 * @param tail the constants and the zeros
 * @param rescaled whether a cell may differ from the script's in its last bits, as {@code x * (1 / 3)} does from {@code x / 3}
 */
record PreparedLayout(List<PreparedLayout.Run> runs, int[] places, int firstConstant, double[] tail, boolean rescaled) {
    /** A shared panel is not worth computing for less than one column in so many. */
    static final int MOST_COMPUTED_IN_VAIN = 4;

    private static final int MOST_COLUMNS_REMEMBERED = 1 << 17;
    private static final Cache<Lineage, PreparedLayout> KNOWN = Caffeine.newBuilder()
            .maximumWeight(MOST_COLUMNS_REMEMBERED)
            .<Lineage, PreparedLayout>weigher((_, layout) -> layout.places.length + layout.ownCells())
            .executor(Runnable::run)
            .build();

    /** Neighbouring places, whose curves one formula gives. */
    record Run(RowExpr curves, RowFormula formula, boolean shared, ColumnPreparer preparer) {}

    /** @param position its curve's column in a panel */
    private record Use(int column, int position) {}

    /** Empty if the recipe's curves have no {@link RowFormula}. */
    static Optional<PreparedLayout> of(RowExpr expr) {
        return Optional.ofNullable(KNOWN.get(
                expr.lineage(), _ -> RowFormula.isCellwise(expr) ? new Builder(Designs.of(expr)).build() : null));
    }

    private int ownCells() {
        return runs.stream()
                .filter(run -> !run.shared)
                .mapToInt(run -> run.formula.cells())
                .sum();
    }

    /** The places that hold the columns, in whole vectors. */
    int width() {
        return Lanes.padded(places.length);
    }

    /** The places that are written, which are a few more. */
    int reach() {
        return firstConstant + tail.length;
    }

    /** The index of the run that has a place, which holds no constant. */
    int runOf(int place) {
        int run = 0;
        while (place >= runs.get(run).preparer.end()) {
            run++;
        }
        return run;
    }

    boolean isConstant(int column) {
        return places[column] >= firstConstant;
    }

    double constant(int column) {
        return tail[places[column] - firstConstant];
    }

    private static final class Builder {
        private final List<PreparedColumn> columns;
        private final List<Run> runs = new ArrayList<>();
        private final int[] places;
        private final List<RowExpr> ownCurves = new ArrayList<>();
        private final List<Use> ownUses = new ArrayList<>();
        private int ownWidth;
        private int placed;

        Builder(Design design) {
            columns = design.columns();
            places = new int[columns.size()];
        }

        PreparedLayout build() {
            Map<CurveShape, List<Use>> shaped = new LinkedHashMap<>();
            Map<RowExpr, Integer> others = new HashMap<>();
            List<Integer> constants = new ArrayList<>();
            for (int column = 0; column < columns.size(); column++) {
                ColumnCurve curve = columns.get(column).curve();
                Optional<CurveShape.Placed> found = CurveShape.of(curve);
                if (found.isPresent()) {
                    shaped.computeIfAbsent(found.get().shape(), _ -> new ArrayList<>())
                            .add(new Use(column, found.get().column()));
                } else if (curve.isConstant()
                        && SafeRange.contains(columns.get(column).scale())) {
                    constants.add(column);
                } else {
                    RowExpr cells = columns.get(column).fills() ? marked(curve.column(), curve.gaps()) : curve.column();
                    int position = others.computeIfAbsent(cells, this::own);
                    ownUses.add(new Use(column, position));
                }
            }
            shaped.forEach(this::add);
            boolean whole = ownUses.isEmpty() || addRun(RowExpr.concat(ownCurves), ownUses, false);
            return whole && !runs.isEmpty() ? withTail(constants) : null;
        }

        private void add(CurveShape shape, List<Use> uses) {
            int[] stored =
                    uses.stream().mapToInt(Use::position).distinct().sorted().toArray();
            RowExpr all = shape.source();
            boolean common = all.cols() >= RowFormula.FEWEST_COLUMNS
                    && all.cols() <= Math.min(RowFormula.MOST_COLUMNS, MOST_COMPUTED_IN_VAIN * stored.length);
            if (!common || !addRun(marked(shape.curvesOf(all), shape.gapsOf(all)), uses, true)) {
                RowExpr some = all.select(stored);
                boolean fills =
                        uses.stream().anyMatch(use -> columns.get(use.column).fills());
                int first = own(fills ? marked(shape.curvesOf(some), shape.gapsOf(some)) : shape.curvesOf(some));
                uses.forEach(
                        use -> ownUses.add(new Use(use.column, first + Arrays.binarySearch(stored, use.position))));
            }
        }

        /** With their gaps as a {@link ColumnPreparer} knows them. */
        private static RowExpr marked(RowExpr curves, RowExpr gaps) {
            return gaps.map(UnaryOp.IS_NAN).choose(RowExpr.constant(ColumnPreparer.GAP), curves);
        }

        /** Returns their first position among the design's own curves. */
        private int own(RowExpr curves) {
            ownCurves.add(curves);
            ownWidth += curves.cols();
            return ownWidth - curves.cols();
        }

        private boolean addRun(RowExpr curves, List<Use> uses, boolean shared) {
            Optional<RowFormula> formula = RowFormula.ofAnyWidth(curves);
            if (formula.isPresent()) {
                List<Use> rising = uses.stream()
                        .sorted(Comparator.comparingInt(Use::position))
                        .toList();
                ColumnPreparer preparer = new ColumnPreparer(
                        rising.stream().mapToInt(Use::position).toArray(),
                        rising.stream().map(use -> columns.get(use.column)).toList(),
                        placed);
                rising.forEach(use -> places[use.column] = placed++);
                runs.add(new Run(curves, formula.get(), shared, preparer));
            }
            return formula.isPresent();
        }

        private PreparedLayout withTail(List<Integer> constants) {
            double[] tail = new double[Math.max(Lanes.padded(places.length) - placed, ColumnPreparer.OVERRUN)];
            for (int i = 0; i < constants.size(); i++) {
                places[constants.get(i)] = placed + i;
                tail[i] = columns.get(constants.get(i)).scale();
            }
            boolean rescaled = columns.stream()
                    .anyMatch(column -> !column.curve().isConstant() && !LiteralViews.isPowerOfTwo(column.scale()));
            return new PreparedLayout(runs, places, placed, tail, rescaled);
        }
    }
}
