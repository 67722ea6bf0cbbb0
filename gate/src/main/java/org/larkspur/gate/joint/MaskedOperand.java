package org.larkspur.gate.joint;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.RowStream;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.masked.FixedPoint;

/**
 * This site's side of a product: {@code weight * cbind(columns - pivots, 1)} on a range of rows. A row outside the cohort
 * is a row of zeros and is masked like any other, so the peer does not learn which rows are in it.
 */
public record MaskedOperand(Function<List<RowExpr>, RowStream> range, Fragment.Moments side, double[] pivots) {
    private static final int COLUMNS = 0;
    private static final int WEIGHT = 1;
    private static final int FIRST_FILTER = 2;

    int cols() {
        return pivots.length + 1;
    }

    /** @param extras further expressions, for {@link RowReader#copy} */
    RowReader read(List<RowExpr> extras) {
        List<RowExpr> roots = new ArrayList<>(List.of(side.left(), side.weight()));
        roots.addAll(side.cohort().filters());
        roots.addAll(extras);
        return new RowReader(range.apply(roots), extras);
    }

    public RowReader read() {
        return read(List.of());
    }

    /** One pass, for one thread. */
    public final class RowReader implements AutoCloseable {
        private final RowStream cursor;
        private final List<RowExpr> extras;
        private final double[] row = new double[cols()];
        private final SplittableRandom dithers = new SplittableRandom(0);
        private int count;
        private int at;

        private RowReader(RowStream cursor, List<RowExpr> extras) {
            this.cursor = cursor;
            this.extras = extras;
        }

        /** The next row, whose last cell is its weight. The next call overwrites it. */
        double[] next() {
            if (at == count) {
                count = cursor.advance();
                at = 0;
            }
            boolean inCohort = inCohort(Objects.checkIndex(at, count));
            double weight = inCohort ? cursor.values(WEIGHT)[at] : 0;
            double[] values = cursor.values(COLUMNS);
            if (inCohort) {
                System.arraycopy(values, at * pivots.length, row, 0, pivots.length);
                weigh(row, pivots, weight);
            } else {
                Arrays.fill(row, 0);
            }
            row[pivots.length] = weight;
            at++;
            return row;
        }

        /** In place, which lets the compiler vectorize it. A weight of zero does not hide a missing value, as it does not in the script. */
        private static void weigh(double[] cells, double[] pivots, double weight) {
            for (int col = 0; col < pivots.length; col++) {
                cells[col] = weight * (cells[col] - pivots[col]) + 0.0;
            }
        }

        /** Writes out the same row's columns, with no weight or pivot, and then its extras. */
        void copy(double[] into, int from) {
            System.arraycopy(cursor.values(COLUMNS), (at - 1) * pivots.length, into, from, pivots.length);
            int next = from + pivots.length;
            int root = FIRST_FILTER + side.cohort().filters().size();
            for (RowExpr extra : extras) {
                System.arraycopy(cursor.values(root++), (at - 1) * extra.cols(), into, next, extra.cols());
                next += extra.cols();
            }
        }

        /** The same row's value of an extra that has one column. */
        double extra(int index) {
            return cursor.values(FIRST_FILTER + side.cohort().filters().size() + index)[at - 1];
        }

        /** Fills the block with the next rows in fixed point, each column times its scale. It may lack the last column. */
        public void encode(double[] scales, RingMatrix block) {
            for (int index = 0; index < block.rows(); index++) {
                double[] cells = next();
                double dither = dithers.nextDouble();
                for (int col = 0; col < block.cols(); col++) {
                    block.set(index, col, FixedPoint.encode(cells[col], scales[col], dither));
                }
            }
        }

        Optional<Refusal> refusal() {
            return cursor.refusal();
        }

        @Override
        public void close() {
            cursor.close();
        }

        private boolean inCohort(int index) {
            for (int filter = 0; filter < side.cohort().filters().size(); filter++) {
                if (cursor.values(FIRST_FILTER + filter)[index] == 0) {
                    return false;
                }
            }
            return true;
        }
    }
}
