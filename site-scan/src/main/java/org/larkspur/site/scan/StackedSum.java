package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.CellEvidence;
import org.larkspur.gate.Certificate;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Rules;
import org.larkspur.gate.SideEvidence;
import org.larkspur.gate.StackedEvidence;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.ColumnProducts;
import org.larkspur.kernels.scan.ColumnRanges;
import org.larkspur.kernels.scan.ColumnTotals;
import org.larkspur.kernels.scan.FewValues;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.kernels.scan.VectorStack;
import org.larkspur.site.memory.CohortName;

/** All the cells of {@code t(wide) %*% narrow}, at the speed of a matrix product, for the gate to clear by certificate. */
final class StackedSum implements Summation {
    /** A cohort of unknown size is taken to be one row in so many. */
    private static final int SMALL_COHORT = 8;

    /** Exact evidence takes a kilobyte a cell at the usual threshold, and more at a higher one. */
    private static final long MOST_EXACT_BYTES_AT_ONCE = 9L << 20;

    /** So few columns take less time with compensation than their weights took to compute. */
    private static final int FEW_COLUMNS = 32;

    /** The largest products would not fit in a consumer's memory with it. */
    private static final int MOST_COMPENSATED_CELLS = 1 << 19;

    private final Rules rules;
    private final transient ScanStatistics statistics;
    private final WideSide wide;
    private final Operand narrow;
    private final CellLayout layout;
    private final ScanStatistics.RepeatedProduct product;
    private final transient BitSet watched;
    private final SideSurvey survey;
    private final boolean gathersSide;
    private final long expectedRows;

    /** Whether the narrow side is one column such as a label. A gradient's has had the wide side written to a panel already. */
    private final boolean needsNoPanel;

    /** Sums keep their digits, but for the largest and a wide gradient, which a fit asks for in each iteration. Those state their loss. */
    private final boolean compensated;

    /** Then even a wide gradient keeps the digits of each tile whose weights repeat. */
    private final boolean hasRoomToCompensate;

    private StackedEvidence[] totals;

    private record Found(Optional<SideEvidence> side, StackedEvidence[] stacks) implements Findings {}

    StackedSum(
            Request request,
            CohortName cohort,
            ScanStatistics statistics,
            WideSide wide,
            SideSurvey survey,
            Operand narrow,
            CellLayout layout) {
        this.rules = request.rules();
        this.statistics = statistics;
        this.wide = wide;
        this.narrow = narrow;
        this.layout = layout;
        product = new ScanStatistics.RepeatedProduct(
                request.attempt(), cohort, wideCols(), narrow.cols(), layout.released());
        watched = statistics.watched(product);
        this.survey = survey;
        boolean restsOnAScore = !RowExpr.inputsFirst(narrow.roots()).stream().allMatch(RowExpr::isRepeatable);
        needsNoPanel = narrow.cols() == 1 && !narrow.isOne() && !restsOnAScore;
        hasRoomToCompensate = (long) wide.panelCols() * narrow.cols() <= MOST_COMPENSATED_CELLS;
        compensated = hasRoomToCompensate && (!restsOnAScore || wideCols() <= FEW_COLUMNS);
        gathersSide = survey.claim();
        expectedRows = survey.knownRows().orElse(cohort.rows() / SMALL_COHORT);
    }

    /** This, and exact sums of the cells that were hard to certify last time, which would otherwise need a second pass. */
    List<Summation> withWatch() {
        List<Summation> all = new ArrayList<>(List.of(this));
        all.addAll(exactly(watched));
        return all;
    }

    private List<Summation> exactly(BitSet cells) {
        int[] all = cells.stream().toArray();
        statistics.slowPaths().countTerms(all.length, product.cohort().rows());
        List<Summation> sums = new ArrayList<>();
        for (int from = 0; from < all.length; from += mostExactAtOnce()) {
            int[] some = Arrays.copyOfRange(all, from, Math.min(all.length, from + mostExactAtOnce()));
            sums.addAll(wide.exactly(rules, narrow, layout, some));
        }
        return sums;
    }

    private int mostExactAtOnce() {
        return (int) Math.max(1, MOST_EXACT_BYTES_AT_ONCE / CellEvidence.mostBytes(rules));
    }

    private int wideCols() {
        return wide.columns().positions().length;
    }

    @Override
    public List<RowExpr> roots() {
        List<RowExpr> roots = new ArrayList<>(wide.roots());
        roots.addAll(narrow.roots());
        return roots;
    }

    @Override
    public long flopsPerRow() {
        return 2L * wide.panelCols() * narrow.cols();
    }

    @Override
    public long bytesPerAccumulator() {
        long stride = wide.columns().shifts().length;
        long copied = wide instanceof WideSide.Copied ? stride * Tile.ROWS : 0;
        long ranges = gathersSide || needsNoPanel ? (SideEvidence.BYTES_OF_A_RANGE + 3 * Double.BYTES) * stride : 0;
        long vectors = narrow instanceof Operand.Computed ? Tile.ROWS : 2L * Tile.ROWS;
        return ranges
                + (copied + ((hasRoomToCompensate ? 3 * stride + Tile.ROWS : stride) + vectors) * narrow.cols())
                        * Double.BYTES
                + CellEvidence.mostBytes(rules) * narrow.cols();
    }

    @Override
    public long sharedBytes() {
        return (gathersSide ? survey.mostBytes() : 0)
                + StackedEvidence.mostBytes(rules, wide.columns(), compensated) * narrow.cols();
    }

    @Override
    public void addTo(BufferNeeds footprint) {
        footprint.add(narrow);
        wide.addTo(footprint);
    }

    @Override
    public List<PreparedTable> preparedTables() {
        return wide.preparedTables();
    }

    @Override
    public ScanConsumer.Accumulator newAccumulator(RowProgram.Frame frame) {
        start();
        return new Accumulator(frame);
    }

    @Override
    public Findings findings() {
        start();
        return new Found(gathersSide ? Optional.of(survey.gathered()) : Optional.empty(), totals);
    }

    @Override
    public void absorb(Findings findings) {
        start();
        Found found = (Found) findings;
        found.side().ifPresent(side -> survey.gathered().merge(side));
        for (int k = 0; k < totals.length; k++) {
            totals[k].merge(found.stacks()[k]);
        }
    }

    @Override
    public List<Summation> present(ReleaseGate gate) {
        start();
        SideEvidence side = survey.conclude();
        for (int col : wide.columns().positions()) {
            if (col != ColumnView.CONSTANT) {
                gate.operand(side.variety(col));
            }
        }
        BitSet doubtful = new BitSet();
        BitSet hard = new BitSet();
        for (int k = 0; k < narrow.cols(); k++) {
            StackedEvidence stack = totals[k];
            gate.operand(stack.weights().variety());
            Certificate certificate = new Certificate(rules, side, stack);
            for (int column = 0; column < wideCols(); column++) {
                int cell = column * narrow.cols() + k;
                // One overflowing trial of a line search says nothing of the next.
                hard.set(cell, stack.weights().finite() && !certificate.comfortable(column));
                doubtful.set(cell, !watched.get(cell) && !proved(gate, certificate, column, k));
            }
        }
        statistics.watch(product, hard.cardinality() <= mostExactAtOnce() ? hard : new BitSet());
        return exactly(doubtful);
    }

    private boolean proved(ReleaseGate gate, Certificate certificate, int column, int k) {
        return layout.released()
                ? gate.sum(layout.cell(column, k), certificate, column, narrow.restOfScale(k))
                : gate.implied(certificate, column);
    }

    /** Nothing is allocated until the consumer has been granted its memory. */
    private synchronized void start() {
        if (totals == null) {

            totals = new StackedEvidence[narrow.cols()];
            Arrays.setAll(totals, _ -> new StackedEvidence(rules, wide.columns(), expectedRows, compensated));
        }
    }

    private final class Accumulator implements ScanConsumer.Accumulator {
        private final Function<Tile, double[]> narrowValues;
        private final Function<Tile, double[]> wideValues;
        private final SideEvidence seen = gathersSide ? survey.gathered() : null;
        private final StackedEvidence.PartialSum[] partials = new StackedEvidence.PartialSum[narrow.cols()];
        private final double[][] weights = new double[narrow.cols()][];
        /** What is left of the weights for the plain kernels. */
        private final double[][] plainWeights = new double[narrow.cols()][];

        private final double[][] batches = new double[narrow.cols()][];

        /** Whether the weights are a register of the frame, as those of a gradient are. */
        private final boolean inPlace = narrow instanceof Operand.Computed && narrow.cols() == 1;

        Accumulator(RowProgram.Frame frame) {
            narrowValues = narrow.roughlyScaled().bind(frame);
            wideValues = wide instanceof WideSide.Copied copied
                    ? copied.operand().roughlyScaled().bind(frame)
                    : null;
            Arrays.setAll(partials, k -> totals[k].new PartialSum());
            Arrays.setAll(batches, k -> partials[k].batch());
            Arrays.setAll(weights, _ -> inPlace ? frame.values(narrow.roots().getFirst()) : new double[Tile.ROWS]);
            Arrays.setAll(plainWeights, k -> hasRoomToCompensate && !compensated ? new double[Tile.ROWS] : weights[k]);
        }

        @Override
        public void join(TileSchedule schedule) {
            if (!inPlace) {
                schedule.add(tile -> turn(narrowValues.apply(tile), tile.count()));
            }
            switch (wide) {
                case WideSide.Folded(FoldedView view)
                when view.source() instanceof PreparedTable table && needsNoPanel && !table.squared() -> {
                    ColumnTotals ofTile = new ColumnTotals(table.cols());
                    schedule.add(tile -> sumPrepared(tile, table, ofTile));
                }
                case WideSide.Folded(FoldedView view)
                when view.source() instanceof PreparedTable table ->
                    schedule.add(tile -> sumAlone(tile.panel(table), tile.panelRows()));
                case WideSide.Folded(FoldedView view) -> joinStack(schedule, view);
                case WideSide.Copied _ ->
                    schedule.add(
                            tile -> sumAlone(tile.panel(wideValues.apply(tile), wide.panelCols()), tile.firstRows()));
            }
        }

        private void joinStack(TileSchedule schedule, FoldedView view) {
            if (seen != null) {
                SurveyedColumns surveyed = SurveyedColumns.of(view);
                schedule.add(tile -> seen.add(
                        SideEvidence.TileCells.of(tile.panel(surveyed.source(), surveyed.columns())),
                        tile.panelRows().list(),
                        tile.count(),
                        tile.ranges(surveyed)));
            }
            for (int k = 0; k < partials.length; k++) {
                StackedEvidence total = totals[k];
                StackedEvidence.PartialSum partial = partials[k];
                double[] own = weights[k];
                schedule.add(tile -> {
                    if (partial.seeksPairs()) {
                        total.pair(tile.panel(view), tile.panelRows(), own);
                    }
                    partial.expect(own, tile.count());
                });
                int vector = k;
                schedule.add(tile -> {
                    if (claimsForCompensation(vector, tile.count())) {
                        partial.addCompensated(tile.panel(view), tile.panelRows(), own, view.firstCol(), view.endCol());
                    }
                });
                if (!compensated) {
                    schedule.accumulate(view, plainWeights[k], batches[k]);
                }
            }
        }

        /** Whether a vector's tile is to be added with compensation. If so, the plain kernels get zeros for it. */
        private boolean claimsForCompensation(int k, int count) {
            if (compensated || !hasRoomToCompensate) {
                return compensated;
            } else if (FewValues.areIn(weights[k], count)) {
                Arrays.fill(plainWeights[k], 0, count, 0);
                return true;
            }
            System.arraycopy(weights[k], 0, plainWeights[k], 0, count);
            return false;
        }

        /** Only the first tiles are written to a panel. */
        private void sumPrepared(Tile tile, PreparedTable table, ColumnTotals ofTile) {
            if (partials[0].seeksPairs()) {
                totals[0].pair(tile.panel(table), tile.panelRows(), weights[0]);
            }
            partials[0].expect(weights[0], tile.count());
            table.addWeighted(tile, weights[0], ofTile, partials[0].compensated());
            if (seen != null) {
                seen.add(col -> table.column(tile, col), tile.panelRows().list(), tile.count(), ofTile.ranges());
            }
        }

        private void sumAlone(RowPanel panel, PanelRows rows) {
            if (seen != null) {
                ColumnRanges ranges = ColumnRanges.of(panel, rows.list(), rows.count());
                seen.add(SideEvidence.TileCells.of(panel), rows.list(), rows.count(), ranges);
            }
            for (int k = 0; k < partials.length; k++) {
                if (partials[k].seeksPairs()) {
                    totals[k].pair(panel, rows, weights[k]);
                }
                partials[k].expect(weights[k], rows.count());
                if (claimsForCompensation(k, rows.count())) {
                    partials[k].addCompensated(panel, rows, weights[k], 0, panel.cols());
                }
            }
            if (!compensated) {
                ColumnProducts.accumulate(panel, VectorStack.of(rows, plainWeights, batches, panel.cols()));
            }
        }

        /** Makes a vector of each narrow column. */
        private void turn(double[] values, int count) {
            for (int k = 0; k < weights.length; k++) {
                for (int i = 0; i < count; i++) {
                    weights[k][i] = values[i * weights.length + k];
                }
            }
        }

        @Override
        public void finish() {

            for (StackedEvidence.PartialSum partial : partials) {
                partial.finish();
            }
        }
    }
}
