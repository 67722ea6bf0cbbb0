package org.larkspur.kernels.gram;

import java.util.Arrays;

/**
 * A table of cross products that several threads add to. A panel is summed in registers, a few panels in a
 * thread's {@link Share}, and the shares here with their rounding errors carried along. No plain sum is longer than a
 * {@link GramKernel#RUN}, so the error does not grow with the rows.
 */
public final class GramSum {
    /** Where small rows follow large ones, each panel that is added plainly may lose half a last place, all the same way. */
    static final int PANELS_IN_A_SHARE = 4;

    final GramShape shape;
    private final double[] total;
    private final double[] error;

    public GramSum(GramShape shape) {
        this.shape = shape;
        this.total = new double[shape.length()];
        this.error = new double[total.length];
    }

    public Share newShare() {
        return new Share();
    }

    /** All that the shares have handed in, row-major. */
    public synchronized double[] table() {
        double[] sums = new double[total.length];
        for (int i = 0; i < sums.length; i++) {
            sums[i] = total[i] + error[i];
        }
        return shape.unpack(sums);
    }

    /** Adds the sum of other rows. */
    public void merge(GramSum other) {
        take(other.total, 0);
        take(other.error, 0);
    }

    synchronized void take(double[] sums, int start) {
        addCarefully(sums, total, error, start);
    }

    static void addCarefully(double[] sums, double[] total, double[] error, int start) {
        for (int i = 0; i < sums.length; i++) {
            double before = total[start + i];
            double after = before + sums[i];
            double taken = after - before;
            error[start + i] += (before - (after - taken)) + (sums[i] - taken);
            total[start + i] = after;
        }
    }

    /** For one thread at a time. */
    public final class Share {
        private final double[] sums = new double[total.length];
        private int panels;

        private Share() {}

        /** Adds {@code t(left) %*% right}. */
        public void add(Panel left, Panel right) {
            GramKernel.add(shape, left, right, sums);
            if (++panels == PANELS_IN_A_SHARE) {
                handIn();
            }
        }

        public void handIn() {
            if (panels > 0) {
                take(sums, 0);
                Arrays.fill(sums, 0);
                panels = 0;
            }
        }
    }
}
