package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;
import static org.larkspur.kernels.path.PathBatch.ROWS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * A term for each point of a path and each row of a batch.
 *
 * @param unweighted point-major, and yet to be multiplied by each row's weight
 */
public record PointValues(double[] unweighted, int points, double[] weights) {
    /** The terms at one point. */
    public void at(int point, double[] out) {
        weigh(point * ROWS, out, 0);
    }

    /** Overwrites the unweighted values with the terms. */
    double[] weighInPlace() {
        boolean ones = true;
        for (double weight : weights) {
            ones &= weight == 1;
        }
        for (int point = 0; !ones && point < points; point++) {
            weigh(point * ROWS, unweighted, point * ROWS);
        }
        return unweighted;
    }

    private void weigh(int from, double[] out, int to) {
        for (int row = 0; row < ROWS; row += LANES) {
            DoubleVector.fromArray(SPECIES, unweighted, from + row)
                    .mul(DoubleVector.fromArray(SPECIES, weights, row))
                    .intoArray(out, to + row);
        }
    }

    double sumAt(int point) {
        DoubleVector sum = DoubleVector.zero(SPECIES);
        for (int row = 0; row < ROWS; row += LANES) {
            sum = DoubleVector.fromArray(SPECIES, unweighted, point * ROWS + row)
                    .fma(DoubleVector.fromArray(SPECIES, weights, row), sum);
        }
        return sum.reduceLanes(VectorOperators.ADD);
    }

    /** Each row's least and greatest magnitude over all the points. */
    public void envelope(double[] least, double[] most) {
        for (int row = 0; row < ROWS; row += LANES) {
            envelope(row, least, most);
        }
    }

    /** Magnitudes are in the order of their bits, which take fewer instructions to compare. */
    private void envelope(int row, double[] least, double[] most) {
        LongVector low = LongVector.broadcast(LongVector.SPECIES_PREFERRED, Long.MAX_VALUE);
        LongVector high = LongVector.zero(LongVector.SPECIES_PREFERRED);
        for (int at = row; at < points * ROWS; at += ROWS) {
            LongVector size =
                    DoubleVector.fromArray(SPECIES, unweighted, at).abs().reinterpretAsLongs();
            low = low.min(size);
            high = high.max(size);
        }
        DoubleVector weight = DoubleVector.fromArray(SPECIES, weights, row);
        low.reinterpretAsDoubles().mul(weight).intoArray(least, row);
        high.reinterpretAsDoubles().mul(weight).intoArray(most, row);
    }

    /** Adds a multiple of each row's own number to its values at all the points. */
    static void add(double[] values, int points, double[] ofRows, double times) {
        for (int row = 0; row < ROWS; row += LANES) {
            DoubleVector term = DoubleVector.fromArray(SPECIES, ofRows, row).mul(times);
            for (int at = row; at < points * ROWS; at += ROWS) {
                DoubleVector.fromArray(SPECIES, values, at).add(term).intoArray(values, at);
            }
        }
    }
}
