package org.larkspur.kernels.gram;

import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;
import static org.larkspur.kernels.gram.RowBatch.STRIP_WIDTH;

import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/**
 * What sparse changes D to some columns of B add to B'B. The new table is {@code B'B + C + C'} with {@code C = D'(B + D/2)}, which
 * costs one row of multiply-adds for each changed cell. This sums C. Any thread may add to it, and rounding errors are carried
 * along as in a {@link GramSum}.
 */
public final class GramCorrection {
    private static final int BATCHES_ADDED_PLAINLY = 8;

    private final int[] places;
    private final Strip[] strips;

    /** @param places the columns of B that may change, which all differ */
    public GramCorrection(int[] places, int cols) {
        this.places = places;
        this.strips = new Strip[RowBatch.stripsFor(cols)];
        Arrays.setAll(strips, Strip::new);
    }

    /** The most that it comes to hold. */
    public static long bytes(int changing, int cols) {
        return 3L * changing * RowBatch.bytesOfARow(cols);
    }

    /** Adds one strip's columns of C. The batch is as before when it returns. */
    public void add(RowBatch batch, int strip, CellChanges changes) {
        strips[strip].add(batch.strips[strip], changes);
    }

    /** C's cell for the k-th of the changing columns and any column, once all rows have been added. */
    public double get(int k, int col) {
        return strips[col / STRIP_WIDTH].get(k * STRIP_WIDTH + col % STRIP_WIDTH);
    }

    /** {@code sums += t(changes) %*% rows} */
    static void multiply(CellChanges changes, double[] rows, double[] sums) {
        int[] starts = changes.starts;
        for (int k = 0; k + 1 < starts.length; k++) {
            if (starts[k] < starts[k + 1]) {
                addColumn(changes.offsets, changes.values, starts[k], starts[k + 1], rows, sums, k * STRIP_WIDTH);
            }
        }
    }

    /** The scalar counterpart. It adds in the same order, so the two agree to the last bit. */
    static void multiplyPlainly(CellChanges changes, double[] rows, double[] sums) {
        for (int cell = 0; cell < sums.length; cell++) {
            double sum = 0;
            int end = changes.starts[cell / STRIP_WIDTH + 1];
            for (int top = changes.starts[cell / STRIP_WIDTH]; top < end; top += GramKernel.RUN) {
                double run = 0;
                for (int i = top; i < Math.min(end, top + GramKernel.RUN); i++) {
                    run = Math.fma(changes.values[i], rows[changes.offsets[i] + cell % STRIP_WIDTH], run);
                }
                sum += run;
            }
            sums[cell] += sum;
        }
    }

    private static void addColumn(
            int[] offsets, double[] values, int from, int to, double[] rows, double[] sums, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s0 = zero, s1 = zero, s2 = zero, s3 = zero;
        for (int top = from; top < to; top += GramKernel.RUN) {
            DoubleVector r0 = zero, r1 = zero, r2 = zero, r3 = zero;
            for (int i = top, end = Math.min(to, top + GramKernel.RUN); i < end; i++) {
                DoubleVector value = DoubleVector.broadcast(SPECIES, values[i]);
                int row = offsets[i];
                r0 = value.fma(DoubleVector.fromArray(SPECIES, rows, row), r0);
                r1 = value.fma(DoubleVector.fromArray(SPECIES, rows, row + LANES), r1);
                r2 = value.fma(DoubleVector.fromArray(SPECIES, rows, row + 2 * LANES), r2);
                r3 = value.fma(DoubleVector.fromArray(SPECIES, rows, row + 3 * LANES), r3);
            }
            s0 = s0.add(r0);
            s1 = s1.add(r1);
            s2 = s2.add(r2);
            s3 = s3.add(r3);
        }
        s0.add(DoubleVector.fromArray(SPECIES, sums, at)).intoArray(sums, at);
        s1.add(DoubleVector.fromArray(SPECIES, sums, at + LANES)).intoArray(sums, at + LANES);
        s2.add(DoubleVector.fromArray(SPECIES, sums, at + 2 * LANES)).intoArray(sums, at + 2 * LANES);
        s3.add(DoubleVector.fromArray(SPECIES, sums, at + 3 * LANES)).intoArray(sums, at + 3 * LANES);
    }

    /** Its arrays are made when they are first needed, since many tables have no changes, or few rows. */
    private final class Strip {
        /** The changing columns that lie in it. */
        private final int[] inside;

        private double[] recent;
        private double[] total;
        private double[] error;
        private int batches;

        Strip(int index) {
            inside = IntStream.range(0, places.length)
                    .filter(k -> places[k] / STRIP_WIDTH == index)
                    .toArray();
        }

        void add(double[] rows, CellChanges changes) {
            double[] before = addHalves(rows, changes);
            try {
                addProducts(rows, changes);
            } finally {
                int next = 0;
                for (int k : inside) {
                    for (int i = changes.starts[k]; i < changes.starts[k + 1]; i++) {
                        rows[changes.offsets[i] + places[k] % STRIP_WIDTH] = before[next++];
                    }
                }
            }
        }

        /** Turns B into B + D/2, and returns the cells as they were. */
        private double[] addHalves(double[] rows, CellChanges changes) {
            int count = 0;
            for (int k : inside) {
                count += changes.starts[k + 1] - changes.starts[k];
            }
            double[] before = new double[count];
            int next = 0;
            for (int k : inside) {
                for (int i = changes.starts[k]; i < changes.starts[k + 1]; i++) {
                    int cell = changes.offsets[i] + places[k] % STRIP_WIDTH;
                    before[next++] = rows[cell];
                    rows[cell] += changes.values[i] / 2;
                }
            }
            return before;
        }

        private synchronized void addProducts(double[] rows, CellChanges changes) {
            recent = recent == null ? new double[places.length * STRIP_WIDTH] : recent;
            if (batches++ == BATCHES_ADDED_PLAINLY) {
                total = total == null ? new double[recent.length] : total;
                error = error == null ? new double[recent.length] : error;
                GramSum.addCarefully(recent, total, error, 0);
                Arrays.fill(recent, 0);
                batches = 1;
            }
            multiply(changes, rows, recent);
        }

        double get(int cell) {
            return recent == null ? 0 : total == null ? recent[cell] : total[cell] + (error[cell] + recent[cell]);
        }
    }
}
