package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.scan.VectorFunctions;

/**
 * The sigmoids of a batch's scores. With {@code -z = n log(2) + r}, Padé's approximant of degree six gives {@code exp(r)} as
 * {@code (even + odd) / (even - odd)} to eighteen digits, and its division is the one that the sigmoid needs anyway.
 */
final class Sigmoids {
    /** Up to here 2^n is a normal number. */
    private static final double MOST_SCORE = 700;

    /** A sum with this is a whole number, whose last bits are the exponent field of 2^n. */
    private static final double ROUNDER = 0x1.8p52 + Double.MAX_EXPONENT;

    private static final double LOG_2 = 0x1.62e42fefa39efp-1;
    private static final double REST_OF_LOG_2 = 0x1.abc9e3b39803fp-56;

    private Sigmoids() {}

    /** Takes whole vectors. Returns the scores' largest magnitude, or NaN if any is. */
    static double of(double[] scores, double[] out, int count) {
        double largest = approximate(scores, out, count);
        if (!(largest <= MOST_SCORE)) {
            VectorFunctions.map(UnaryOp.SIGMOID, scores, out, count);
        }
        return largest;
    }

    private static double approximate(double[] scores, double[] out, int count) {
        DoubleVector rounder = DoubleVector.broadcast(SPECIES, ROUNDER);
        DoubleVector perLog = DoubleVector.broadcast(SPECIES, -1 / LOG_2);
        DoubleVector log = DoubleVector.broadcast(SPECIES, LOG_2);
        DoubleVector restOfLog = DoubleVector.broadcast(SPECIES, REST_OF_LOG_2);
        DoubleVector c0 = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector c1 = DoubleVector.broadcast(SPECIES, -1.0 / 2);
        DoubleVector c2 = DoubleVector.broadcast(SPECIES, 5.0 / 44);
        DoubleVector c3 = DoubleVector.broadcast(SPECIES, -1.0 / 66);
        DoubleVector c4 = DoubleVector.broadcast(SPECIES, 1.0 / 792);
        DoubleVector c5 = DoubleVector.broadcast(SPECIES, -1.0 / 15840);
        DoubleVector c6 = DoubleVector.broadcast(SPECIES, 1.0 / 665280);
        LongVector largest = LongVector.zero(LongVector.SPECIES_PREFERRED);
        for (int at = 0; at < count; at += LANES) {
            DoubleVector score = DoubleVector.fromArray(SPECIES, scores, at);
            largest = score.abs().reinterpretAsLongs().max(largest);
            DoubleVector rounded = score.fma(perLog, rounder);
            DoubleVector n = rounded.sub(rounder);
            DoubleVector minusR = n.fma(restOfLog, n.fma(log, score));
            DoubleVector square = minusR.mul(minusR);
            DoubleVector even = square.fma(c6, c4).fma(square, c2).fma(square, c0);
            DoubleVector odd = square.fma(c5, c3).fma(square, c1).mul(minusR);
            DoubleVector power = rounded.reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHL, 52)
                    .reinterpretAsDoubles();
            DoubleVector below = even.sub(odd);
            below.div(even.add(odd).fma(power, below)).intoArray(out, at);
        }
        return Double.longBitsToDouble(largest.reduceLanes(VectorOperators.MAX));
    }
}
