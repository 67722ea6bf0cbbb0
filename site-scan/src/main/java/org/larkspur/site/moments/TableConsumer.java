package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.MomentSide;
import org.larkspur.gate.MomentSums;
import org.larkspur.gate.Pivots;
import org.larkspur.gate.WeightProfile;
import org.larkspur.gate.filter.FilterTallies;
import org.larkspur.kernels.gram.ColumnProfile;
import org.larkspur.kernels.gram.GramShape;
import org.larkspur.kernels.gram.GramSum;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Tile;

/** The pass that sums a table of moments, and takes the profiles from which the gate bounds its terms. */
final class TableConsumer extends MomentConsumer<TableConsumer.Found> {
    static final int SAMPLE_ROWS = 15;

    /** The pivots of both sides, padded for {@link Panel#add}. */
    record Origin(double[] left, double[] right) {}

    record Found(GramSum sum, ColumnProfile left, ColumnProfile right, WeightProfile weights, FilterTallies filters) {}

    private record Summing(Fragment.Moments moments, long firstRow, Origin origin) implements ShardPlan<Found> {
        @Override
        public TableConsumer consumer(Request request) {
            return new TableConsumer(new MomentRows(request, moments, firstRow), Optional.of(origin));
        }
    }

    private final GramShape shape;
    private final GramSum sum;
    private final ColumnProfile leftProfile;
    private final ColumnProfile rightProfile;
    private final WeightProfile weights = new WeightProfile();
    private volatile Origin origin;

    /** @param origin if empty, it is guessed from the first rows that come by, so all rows must be wanted */
    TableConsumer(MomentRows rows, Optional<Origin> origin) {
        super(rows);
        Fragment.Moments moments = rows.moments();
        this.shape = new GramShape(moments.resultRows(), moments.resultCols(), moments.symmetric());
        this.sum = new GramSum(shape);
        this.leftProfile = new ColumnProfile(shape.leftCols());
        this.rightProfile = new ColumnProfile(shape.rightCols());
        this.origin = origin.orElse(null);
    }

    @Override
    public long flopsPerRow() {
        return super.flopsPerRow() + rows.averaged(2L * shape.length());
    }

    @Override
    public boolean countsFlopsExactly() {
        return rows.firstRow() == 0;
    }

    @Override
    public long bytesPerAccumulator() {
        return rows.bytesWithPanels() + (long) Double.BYTES * shape.length();
    }

    @Override
    public Accumulator newAccumulator() {
        return new SummingAccumulator();
    }

    /** A {@link PivotSampler} has run before. If it found no origin, no row has a weight. */
    @Override
    public ShardPlan<Found> shardPlan() {
        return new Summing(rows.moments(), rows.firstRow(), Objects.requireNonNullElseGet(origin, this::zeroOrigin));
    }

    @Override
    public Found findings() {
        return new Found(sum, leftProfile, rightProfile, weights, rows.tallies());
    }

    @Override
    public void absorb(Found found) {
        sum.merge(found.sum());
        leftProfile.merge(found.left());
        rightProfile.merge(found.right());
        weights.merge(found.weights());
        rows.tallies().merge(found.filters());
    }

    /** The outcome, once the pass is over. */
    MomentSums sums() {
        Matrix cells = new Matrix(shape.leftCols(), shape.rightCols(), sum.table());
        Origin pivots = origin == null ? zeroOrigin() : origin;
        double[] lastColumn = new double[cells.rows()];
        double[] lastRow = new double[cells.cols()];
        Arrays.setAll(lastColumn, i -> cells.get(i, cells.cols() - 1));
        Arrays.setAll(lastRow, j -> cells.get(cells.rows() - 1, j));
        MomentSide left = new MomentSide(leftProfile, pivots.left(), lastColumn);
        MomentSide right = shape.symmetric() ? left : new MomentSide(rightProfile, pivots.right(), lastRow);
        return new MomentSums(left, right, weights, cells);
    }

    /** Empty until it has been guessed, unless it was given. */
    Optional<Origin> origin() {
        return Optional.ofNullable(origin);
    }

    private Origin zeroOrigin() {
        return new Origin(new double[Panel.widthFor(shape.leftCols())], new double[Panel.widthFor(shape.rightCols())]);
    }

    synchronized void adopt(Origin guessed) {
        origin = origin == null ? guessed : origin;
    }

    /** From the first rows of a tile that have a weight, if any has. */
    static Optional<Origin> guessOrigin(Fragment.Moments moments, MomentRows.Reader reader, int count) {
        int[] sample = IntStream.range(0, count)
                .filter(row -> reader.weight(row) != 0)
                .limit(SAMPLE_ROWS)
                .toArray();
        if (sample.length == 0) {
            return Optional.empty();
        }
        double[] left = guess(sample, reader::left, moments.left().cols());
        return Optional.of(new Origin(
                left,
                moments.symmetric()
                        ? left
                        : guess(sample, reader::right, moments.right().cols())));
    }

    private static double[] guess(int[] sample, IntFunction<double[]> side, int cols) {
        return Pivots.guess(
                Arrays.stream(sample).mapToObj(row -> side.apply(row).clone()).toList(), cols);
    }

    private final class SummingAccumulator implements Visitor {
        private final MomentRows.Reader reader = rows.newReader();
        private final GramSum.Share share = sum.newShare();
        private final Panel left = new Panel(shape.leftCols());
        private final Panel right =
                shape.symmetric() && rows.moments().weight().equals(RowExpr.ONE) ? left : new Panel(shape.rightCols());
        private final ColumnProfile seenLeft = new ColumnProfile(shape.leftCols());
        private final ColumnProfile seenRight = new ColumnProfile(shape.rightCols());
        private final WeightProfile seenWeights = new WeightProfile();

        @Override
        public void visit(Tile tile) {
            int first = reader.load(tile);
            if (origin == null) {
                guessOrigin(rows.moments(), reader, tile.count()).ifPresent(TableConsumer.this::adopt);
            }
            // Without an origin all the weights here are zero, and any pivots will do.
            Origin pivots = Objects.requireNonNullElseGet(origin, TableConsumer.this::zeroOrigin);
            for (int row = first; row < tile.count(); row++) {
                add(row, pivots);
            }
        }

        private void add(int row, Origin pivots) {
            double weight = reader.weight(row);
            double[] leftRow = reader.left(row);
            double[] rightRow = shape.symmetric() ? leftRow : reader.right(row);
            seenWeights.add(weight);
            if (Math.abs(weight) < SafeRange.SMALLEST) {
                overflowHugeCells(leftRow);
                overflowHugeCells(rightRow);
            }
            if (weight != 0) {
                seenLeft.add(leftRow, pivots.left(), weight);
                if (!shape.symmetric()) {
                    seenRight.add(rightRow, pivots.right(), weight);
                }
            } else if (finite(leftRow) && finite(rightRow)) {
                return;
            }
            left.add(leftRow, pivots.left(), weight);
            if (right != left) {
                right.add(rightRow, pivots.right(), 1);
            }
            if (left.isFull()) {
                multiply();
            }
        }

        /**
         * A tiny weight may underflow, by itself or with one cell, in only one of the orders in which it can meet a huge
         * cell. As an infinity, such a cell spoils its sums, which are then taken from the rows as written.
         */
        private static void overflowHugeCells(double[] row) {
            for (int col = 0; col < row.length; col++) {
                if (Math.abs(row[col]) > SafeRange.LARGEST) {
                    row[col] *= Double.POSITIVE_INFINITY;
                }
            }
        }

        /** Zero times a missing value is missing, so only a finite row without weight may be skipped. */
        private static boolean finite(double[] row) {
            for (double cell : row) {
                if (!Double.isFinite(cell)) {
                    return false;
                }
            }
            return true;
        }

        private void multiply() {
            share.add(left, right);
            left.clear();
            right.clear();
        }

        @Override
        public void finish() {
            multiply();
            share.handIn();
            leftProfile.merge(seenLeft);
            rightProfile.merge(seenRight);
            weights.merge(seenWeights);
            reader.finish();
        }
    }
}
