package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import org.larkspur.kernels.dense.CompensatedSum;

/**
 * The sums of a design's rows under several vectors of factors. A term is rounded at most 60 times however many rows
 * there are: 48 times in its batch, 11 times among a dozen batches, and once when the compensated total is read.
 */
final class ProductSums {
    private static final int BATCHES_ADDED_PLAINLY = 12;

    private final int height;
    private final int width;
    private final double[] sums;
    private final double[] carries;

    ProductSums(int height, int width) {
        this.height = height;
        this.width = width;
        sums = new double[cells(height, width)];
        carries = new double[sums.length];
    }

    static int cells(int height, int width) {
        return BatchProducts.heightOfSums(height) * Math.ceilDiv(width, ROWS) * ROWS;
    }

    /** One thread's latest batches. */
    final class Part {
        private double[] open;
        private int batches;

        /** @param factors point-major */
        void add(double[] factors, double[] design, int rows) {
            if (open == null) {
                open = new double[sums.length];
            }
            BatchProducts.add(factors, height, design, rows, width, open);
            if (++batches == BATCHES_ADDED_PLAINLY) {
                close();
            }
        }

        void close() {
            if (batches > 0) {
                addCarefully(open);
                Arrays.fill(open, 0);
                batches = 0;
            }
        }
    }

    /** Adds a term to each sum, from rows that are {@code stride} long. */
    void addRows(double[] rows, int stride) {
        double[] terms = new double[sums.length];
        for (int vector = 0; vector < height; vector++) {
            for (int place = 0; place < width; place += ROWS) {
                System.arraycopy(
                        rows, vector * stride + place, terms, indexOf(vector, place), Math.min(ROWS, width - place));
            }
        }
        addCarefully(terms);
    }

    private synchronized void addCarefully(double[] terms) {
        for (int at = 0; at < sums.length; at++) {
            double before = sums[at];
            double term = terms[at];
            double after = before + term;
            carries[at] += CompensatedSum.lost(before, term, after);
            sums[at] = after;
        }
    }

    void merge(ProductSums other) {
        addCarefully(other.sums);
        addCarefully(other.carries);
    }

    double sum(int vector, int place) {
        int at = indexOf(vector, place);
        return sums[at] + carries[at];
    }

    private int indexOf(int vector, int place) {
        return BatchProducts.indexOf(place, BatchProducts.heightOfSums(height)) + vector * ROWS;
    }
}
