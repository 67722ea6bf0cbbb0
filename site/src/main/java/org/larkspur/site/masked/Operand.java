package org.larkspur.site.masked;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.masked.FixedPoint;
import org.larkspur.site.scan.ColumnView;
import org.larkspur.site.scan.RowCursor;

/**
 * This site's side of a product: {@code weight * cbind(columns - pivots, 1)} on a range of rows. A row outside the cohort
 * is a row of zeros and is masked like any other, so the peer does not learn which rows are in it.
 */
record Operand(Function<List<RowExpr>, RowCursor> range, Fragment.Moments side, double[] pivots) {
    private static final int COLUMNS = 0;
    private static final int WEIGHT = 1;
    private static final int FIRST_FILTER = 2;

    int cols() {
        return pivots.length + 1;
    }

    /** The datasets' own columns: without the pivots, and without any shift that the coordinator has put on them. */
    Operand raw() {
        List<RowExpr> parts = new ArrayList<>();
        Deque<RowExpr> open = new ArrayDeque<>(List.of(side.left()));
        while (!open.isEmpty()) {
            RowExpr part = open.pop();
            if (part.op() instanceof RowOp.Concat) {
                part.inputs().reversed().forEach(open::push);
            } else {
                parts.add(part);
            }
        }
        return new Operand(
                range, side, parts.stream().flatMapToDouble(Operand::offsetsOf).toArray());
    }

    /** What each column holds where the dataset holds a zero. */
    private static DoubleStream offsetsOf(RowExpr part) {
        Optional<ColumnView> view = ColumnView.of(part).filter(ColumnView::shifted);
        return IntStream.range(0, part.cols())
                .mapToDouble(col ->
                        view.map(it -> 0 - it.shifts()[col] * it.scales()[col]).orElse(0.0));
    }

    Reader read() {
        List<RowExpr> roots = new ArrayList<>(List.of(side.left(), side.weight()));
        roots.addAll(side.cohort().filters());
        return new Reader(range.apply(roots));
    }

    /** One pass, for one thread. */
    final class Reader implements AutoCloseable {
        private final RowCursor cursor;
        private final double[] row = new double[cols()];
        private int count;
        private int at;

        private Reader(RowCursor cursor) {
            this.cursor = cursor;
        }

        /** The next row, whose last cell is its weight. The next call overwrites it. */
        double[] next() {
            if (at == count) {
                count = cursor.advance();
                at = 0;
            }
            double weight = inCohort(Objects.checkIndex(at, count)) ? cursor.values(WEIGHT)[at] : 0;
            double[] values = cursor.values(COLUMNS);
            for (int col = 0; col < pivots.length; col++) {
                row[col] = weight == 0 ? 0 : weight * (values[at * pivots.length + col] - pivots[col]);
            }
            row[pivots.length] = weight;
            at++;
            return row;
        }

        /** Fills the block with the next rows, in fixed point. */
        void encode(double[] scales, RingMatrix block) {
            for (int index = 0; index < block.rows(); index++) {
                double[] cells = next();
                for (int col = 0; col < cells.length; col++) {
                    block.set(index, col, FixedPoint.encode(cells[col], scales[col]));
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
