package org.larkspur.kernels.path;

import java.util.Arrays;
import org.larkspur.kernels.dense.CompensatedSum;

/**
 * The sums of a design's rows under several vectors of factors. A term is rounded at most 60 times however many rows
 * there are: 48 times in its batch, 11 times among a dozen batches, and once when the compensated total is read.
 */
final class ProductSums {
    private static final int BATCHES_ADDED_PLAINLY = 12;

    private final int height;
    private final int stride;
    private final double[] sums;
    private final double[] carries;

    ProductSums(int height, int stride) {
        this.height = height;
        this.stride = stride;
        sums = new double[height * stride];
        carries = new double[sums.length];
    }

    /** One thread's latest batches. */
    final class Part {
        private double[] open;
        private int batches;

        /** @param factors point-major */
        void add(double[] factors, double[] design, int rows) {
            if (open == null) {
                open = new double[BatchProducts.paddedHeight(height) * stride];
            }
            BatchProducts.add(factors, 0, height, rows, design, 0, stride, open);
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

    synchronized void addCarefully(double[] terms) {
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
        return sums[vector * stride + place] + carries[vector * stride + place];
    }
}
