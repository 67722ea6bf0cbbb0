package org.larkspur.site.moments;

import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.kernels.gram.CellChanges;
import org.larkspur.kernels.gram.GramCorrection;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.TileSchedule;
import org.larkspur.site.scan.WideRows;

/**
 * A job's own pass beside a {@link SharedTable}. It sums what the job's clamps, and its fills of gaps that no indicator marks, change
 * in that table. It also counts the filters in the job's recipe, as a {@link TableConsumer} would.
 */
final class CorrectionConsumer implements ScanConsumer {
    /** What the jobs that share a {@link CorrectionBatch} have in common. */
    record Source(CurveBasis basis, WideRows columns, WideRows curves) {}

    final Source source;
    final CurveFamily.Choice choice;
    private final MomentRows rows;
    private final double changesInARow;
    private final GramCorrection correction;

    CorrectionConsumer(Source source, CurveFamily.Choice choice, MomentRows rows) {
        this.source = source;
        this.choice = choice;
        this.rows = rows;
        this.changesInARow = source.basis.changesInARow(choice);
        this.correction = new GramCorrection(choice.places(), source.columns.cols() + 1);
    }

    /** Complete once the pass is over. The table's build pays for it. */
    GramCorrection correction() {
        return correction;
    }

    @Override
    public long flopsPerRow() {
        return rows.flopsPerRow() + Math.round(2 * changesInARow * source.columns.cols());
    }

    @Override
    public long bytesPerAccumulator() {
        return rows.bytesPerReader()
                + source.columns.bytesPerReader()
                + source.curves.bytesPerReader()
                + CorrectionBatch.bytesForAMember(source);
    }

    @Override
    public long sharedBytes() {
        return rows.sharedBytes();
    }

    @Override
    public BufferNeeds footprint() {
        BufferNeeds both = rows.footprint();
        both.addAll(source.curves.footprint());
        both.addAll(source.columns.footprint());
        return both;
    }

    @Override
    public Accumulator newAccumulator() {
        return new Member();
    }

    /** The job on one thread. */
    final class Member implements Accumulator {
        final CellChanges changes = new CellChanges(choice.places().length);
        private final MomentRows.Reader filters = rows.newReader();

        CorrectionConsumer job() {
            return CorrectionConsumer.this;
        }

        @Override
        public void join(TileSchedule schedule) {
            CorrectionBatch batch = schedule.afterAllCohorts(
                            CorrectionBatch.Batches.class, CorrectionBatch.Batches::new)
                    .of(source);
            int index = batch.enrol(this);
            schedule.visit(tile -> {
                filters.load(tile);
                batch.offer(index, tile);
            });
        }

        /** Lists what it changes in the rows that it wants. */
        void list(OddCells odd, boolean[] wanted) {
            changes.clear();
            for (int k = 0; k < choice.places().length; k++) {
                int col = choice.places()[k];
                PreparedColumn column = choice.columns().get(k);
                odd.list(col, column.low(), column.high(), source.basis.fillOf(column, col), wanted, changes);
                changes.endColumn();
            }
        }

        @Override
        public void finish() {
            filters.finish();
        }
    }
}
