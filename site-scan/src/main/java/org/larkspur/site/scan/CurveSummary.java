package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.scan.ClampedSums;
import org.larkspur.kernels.scan.ExtremeCells;
import org.larkspur.kernels.scan.RowPanel;

/** The pass that sums a table of curves under some limits. Without limits it also finds each curve's extreme cells. */
final class CurveSummary implements Shardable<CurveSummary.Found> {
    /** What it costs to add a cell, in the flops of a stacked product. */
    private static final int FLOPS_PER_CELL = 6;

    private final Plan plan;
    private final DerivedTable table;
    private Found total;

    /** @param ends of no cells if the curves were clamped */
    record Found(ClampedSums sums, ExtremeCells ends) {}

    /**
     * It names its curves by their place in a layout, so that a worker makes their formula, and marks their gaps, for itself.
     *
     * @param design the prepared columns
     * @param run of the design's {@link PreparedLayout}
     * @param floors one for each curve, as are the caps
     */
    record Plan(RowExpr design, int run, double[] floors, double[] caps, int threshold) implements ShardPlan<Found> {
        static Plan unclamped(RowExpr design, int run, int threshold) {
            int cols = runOf(design, run).curves().cols();
            Plan plan = new Plan(design, run, new double[cols], new double[cols], threshold);
            Arrays.fill(plan.floors, Double.NEGATIVE_INFINITY);
            Arrays.fill(plan.caps, Double.POSITIVE_INFINITY);
            return plan;
        }

        private static PreparedLayout.Run runOf(RowExpr design, int run) {
            return PreparedLayout.of(design).orElseThrow().runs().get(run);
        }

        RowExpr curves() {
            return runOf(design, run).curves();
        }

        boolean clamps() {
            return Arrays.stream(floors).anyMatch(floor -> floor > Double.NEGATIVE_INFINITY)
                    || Arrays.stream(caps).anyMatch(cap -> cap < Double.POSITIVE_INFINITY);
        }

        int bytes() {
            return ClampedSums.BYTES_OF_A_COLUMN * floors.length + ExtremeCells.bytes(colsWithEnds(), threshold);
        }

        private int colsWithEnds() {
            return clamps() ? 0 : floors.length;
        }

        @Override
        public CurveSummary consumer(Request request) {
            PreparedLayout.Run own = runOf(design, run);
            return new CurveSummary(this, DerivedTable.of(own.formula(), own.curves(), request::table));
        }
    }

    private CurveSummary(Plan plan, DerivedTable table) {
        this.plan = plan;
        this.table = table;
    }

    @Override
    public long flopsPerRow() {
        return table.flopsPerRow() + (long) FLOPS_PER_CELL * table.cols();
    }

    @Override
    public long bytesPerAccumulator() {
        return (long) ClampedSums.BYTES_OF_A_COLUMN * table.cols() + ExtremeCells.bytesOfAPart(table.cols());
    }

    @Override
    public long sharedBytes() {
        return plan.bytes();
    }

    @Override
    public BufferNeeds footprint() {
        BufferNeeds needs = new BufferNeeds();
        needs.addCurves(List.of(table));
        return needs;
    }

    @Override
    public Optional<DerivedTable> derivedTable() {
        return Optional.of(table);
    }

    @Override
    public Accumulator newAccumulator() {
        Found all = findings();
        ClampedSums sums = new ClampedSums(plan.floors, plan.caps);
        ExtremeCells.Part ends = all.ends.new Part();
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                RowPanel curves = tile.curves(table);
                ends.add(curves, tile.panelRows().list(), tile.count());
                sums.add(curves, tile.panelRows().list(), tile.count());
            }

            @Override
            public void finish() {
                all.sums.merge(sums);
            }
        };
    }

    @Override
    public Plan shardPlan() {
        return plan;
    }

    /** Nothing is allocated until the consumer has been granted its memory. */
    @Override
    public synchronized Found findings() {
        if (total == null) {
            total = new Found(
                    new ClampedSums(plan.floors, plan.caps), new ExtremeCells(plan.colsWithEnds(), plan.threshold));
        }
        return total;
    }

    @Override
    public void absorb(Found found) {
        findings().sums.merge(found.sums);
        findings().ends.merge(found.ends);
    }
}
