package org.larkspur.gate.joint;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWaves;

/**
 * Noise that each site adds in private to its share of a joined sum. A row's interpolation error follows its masks, so without it
 * the dealer or the other site could pick rows out of the last digits of many sums.
 */
final class Cover {
    /** The deviation is 2^-35 of the power of two above the column's peak, which is well above one row's error. */
    private static final int BELOW_THE_PEAK = 35;

    /** A Gaussian double is sure to have so many random bits. Those below them are drawn apart, or the sum's own would show. */
    private static final int RANDOM_BITS = 24;

    /** No cell is scaled beyond 2^61. */
    static final int MOST_BITS = 61 + SharedSigmoid.BITS - BELOW_THE_PEAK;

    private static final SecureRandom RANDOM = new SecureRandom();

    private Cover() {}

    /** It tells the ratio of the column's peak to its norm, and neither of them. A column of zeros gets no cover. */
    static int bitsOf(JoinedColumns.Column column) {
        return column.nonZero() == 0
                ? 0
                : Math.getExponent(column.unit()) + column.exponent() + SharedSigmoid.BITS - BELOW_THE_PEAK;
    }

    /** For each class's cells. The k-th harmonic errs by 2 pi k times as much as the sigmoid, so that is its peak. */
    static List<Integer> bitsOfWaves(int harmonics) {
        int cells = SharedWaves.cellsOfAClass(harmonics);
        return IntStream.range(0, 2 * cells)
                .mapToObj(cell -> Math.getExponent(2 * Math.PI * (cell % cells % harmonics + 1))
                        + 1
                        + SharedWaves.SUM_BITS
                        - BELOW_THE_PEAK)
                .toList();
    }

    static RingMatrix draw(List<Integer> bits) {
        RingMatrix cover = new RingMatrix(bits.size(), 1);
        for (int cell = 0; cell < bits.size(); cell++) {
            if (bits.get(cell) > 0) {
                int low = Math.max(0, bits.get(cell) - RANDOM_BITS);
                BigInteger gaussian = new BigDecimal(Math.scalb(RANDOM.nextGaussian(), bits.get(cell))).toBigInteger();
                cover.set(cell, 0, gaussian.add(new BigInteger(low, RANDOM)));
            }
        }
        return cover;
    }
}
