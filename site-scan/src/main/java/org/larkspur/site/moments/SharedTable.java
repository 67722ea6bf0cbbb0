package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.MomentSums;
import org.larkspur.gate.WeightProfile;
import org.larkspur.kernels.gram.CurveProfile;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.WideRows;

/** One cohort's X'X of a {@link CurveBasis} and a one, from which jobs derive theirs. No gate has judged it, and it never leaves the site. */
final class SharedTable {
    final CurveBasis basis;
    final CurveProfile curves;
    final WeightProfile weights;

    /** Each row up to the diagonal. */
    private final double[][] triangle;

    private SharedTable(CurveBasis basis, CurveProfile curves, MomentSums sums) {
        this.basis = basis;
        this.curves = curves;
        this.weights = sums.weights();
        Matrix cells = sums.cells();
        this.triangle = IntStream.range(0, cells.rows())
                .mapToObj(row -> Arrays.copyOfRange(cells.values(), row * cells.cols(), row * cells.cols() + row + 1))
                .toArray(double[][]::new);
    }

    /** Blocks during its pass. A cohort that is known to be unlawful gets none, and so has no rows. */
    static SharedTable sum(
            Scan scan, TableOverlaps overlaps, Request request, Cohort cohort, CurveBasis basis, WideRows rows) {
        Profiling profiling = new Profiling(rows);
        CompletableFuture<PassResult> profiled = scan.submit(request, cohort, profiling);
        MomentSums sums;
        try {
            var moments = new Fragment.Moments(cohort, basis.columns, basis.columns, RowExpr.ONE);
            sums = new TableBuilder(scan, overlaps, request, moments).sumAboutZero();
        } finally {
            profiled.join();
        }
        return new SharedTable(basis, profiling.total, sums);
    }

    /** The sums with their errors, and the table as they leave it. */
    static long bytesToBuild(CurveBasis basis) {
        return 3L * Double.BYTES * basis.columns.cols() * basis.columns.cols();
    }

    /** The index of the column of ones. */
    int ones() {
        return triangle.length - 1;
    }

    double get(int i, int j) {
        return triangle[Math.max(i, j)][Math.min(i, j)];
    }

    int bytes() {
        return triangle.length * (Double.BYTES * (triangle.length / 2 + 4) + CurveProfile.BYTES_OF_A_COLUMN);
    }

    private static final class Profiling extends CurveConsumer {
        private final CurveProfile total;

        Profiling(WideRows rows) {
            super(rows);
            total = new CurveProfile(rows.cols());
        }

        @Override
        public long bytesPerAccumulator() {
            return rows.bytesPerReader() + (long) CurveProfile.BYTES_OF_A_COLUMN * rows.cols();
        }

        @Override
        public Accumulator newAccumulator() {
            WideRows.Reader reader = rows.newReader();
            double[] padded = new double[Panel.widthFor(rows.cols())];
            CurveProfile seen = new CurveProfile(rows.cols());
            return new Visitor() {
                @Override
                public void visit(Tile tile) {
                    for (int row = 0; row < tile.count(); row++) {
                        System.arraycopy(reader.row(tile, row), 0, padded, 0, rows.cols());
                        seen.add(padded);
                    }
                }

                @Override
                public void finish() {
                    total.merge(seen);
                }
            };
        }
    }
}
