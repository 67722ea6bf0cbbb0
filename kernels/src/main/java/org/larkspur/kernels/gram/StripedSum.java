package org.larkspur.kernels.gram;

import static org.larkspur.kernels.gram.GramShape.BLOCK_WIDTH;

import java.util.Arrays;
import java.util.List;

/**
 * A share of a symmetric {@link GramSum} that all threads add to at once, each locking one strip of columns at a time. It is
 * for rows that belong to several tables: their products are worked out once, and added to each.
 */
public final class StripedSum {
    private final GramSum sum;
    private final Strip[] strips;

    public StripedSum(GramSum sum) {
        this.sum = sum;
        this.strips = new Strip[Math.ceilDiv(sum.shape.wide(), BLOCK_WIDTH)];
        for (int strip = 0, start = 0; strip < strips.length; start += strips[strip++].cells.length) {
            strips[strip] = new Strip(start, sum.shape.lengthAt(strip * BLOCK_WIDTH));
        }
    }

    /** Adds {@code t(rows) %*% rows} to each of the sums, which have one shape. */
    public static void addToEach(Panel rows, List<StripedSum> sums) {
        GramShape shape = sums.getFirst().sum.shape;
        double[] products = new double[shape.lengthAt(shape.wide() - 1)];
        for (int across = 0; across < shape.wide(); across += BLOCK_WIDTH) {
            Arrays.fill(products, 0, shape.lengthAt(across), 0);
            GramKernel.addStrip(shape, rows, rows, across, products, 0);
            for (StripedSum each : sums) {
                each.strips[across / BLOCK_WIDTH].add(products);
            }
        }
    }

    /** Passes all that it has on to its table. */
    public void handIn() {
        for (Strip strip : strips) {
            strip.handIn();
        }
    }

    private final class Strip {
        private final int start;
        private final double[] cells;
        private int panels;

        Strip(int start, int length) {
            this.start = start;
            this.cells = new double[length];
        }

        synchronized void add(double[] products) {
            for (int i = 0; i < cells.length; i++) {
                cells[i] += products[i];
            }
            if (++panels == GramSum.PANELS_IN_A_SHARE) {
                handIn();
            }
        }

        synchronized void handIn() {
            sum.take(cells, start);
            Arrays.fill(cells, 0);
            panels = 0;
        }
    }
}
