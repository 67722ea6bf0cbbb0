package org.larkspur.site.moments;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.DerivedTable;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.Tile;

/** A family's curves, row by row. NaN is a gap, and a curve that has no value in some other row is infinite there. */
record CurveRows(DerivedTable curves, DerivedTable gaps, BufferNeeds footprint) {
    /** Empty if they need more than a row's own cells. */
    static Optional<CurveRows> of(CurveFamily family, Request request, Cohort cohort) {
        return DerivedTable.of(family.curves(), request)
                .flatMap(curves -> DerivedTable.of(family.gaps(), request)
                        .map(gaps -> new CurveRows(
                                curves,
                                gaps,
                                RowProgram.compile(request, cohort, List.of(), List.of(family.curves(), family.gaps()))
                                        .footprint())));
    }

    int cols() {
        return curves.cols();
    }

    long flopsPerRow() {
        return curves.flopsPerRow() + gaps.flopsPerRow();
    }

    long bytesPerReader() {
        return curves.bytesPerReader() + gaps.bytesPerReader() + (long) Double.BYTES * Panel.widthFor(cols());
    }

    /** A pass that costs what reading them costs. */
    interface Consumer extends ScanConsumer {
        CurveRows rows();

        @Override
        default long flopsPerRow() {
            return rows().flopsPerRow();
        }

        @Override
        default long bytesPerAccumulator() {
            return rows().bytesPerReader();
        }

        @Override
        default BufferNeeds footprint() {
            return rows().footprint();
        }
    }

    /** For one thread. */
    final class Reader {
        private final DerivedTable.Reader ofCurves = curves.new Reader();
        private final DerivedTable.Reader ofGaps = gaps.equals(curves) ? null : gaps.new Reader();
        private final double[] cells = new double[Panel.widthFor(cols())];

        /** The tile's i-th row, padded for a panel. The next call overwrites it. */
        double[] row(Tile tile, int i) {
            int cols = cols();
            System.arraycopy(ofCurves.row(tile, i), 0, cells, 0, cols);
            if (ofGaps != null) {
                double[] missing = ofGaps.row(tile, i);
                for (int col = 0; col < cols; col++) {
                    if (Double.isNaN(cells[col]) ^ Double.isNaN(missing[col])) {
                        cells[col] = Double.POSITIVE_INFINITY;
                    }
                }
            }
            return cells;
        }
    }
}
