package org.larkspur.kernels.ring;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The cross product of two blocks modulo 2^128. Of the four multiplications in a term, the three that keep their low
 * word go through the vector unit. Only the high word of the two low words is scalar.
 */
public final class RingProduct {
    private static final VectorSpecies<Long> WORDS = LongVector.SPECIES_PREFERRED;
    private static final int HALF = Integer.SIZE;

    private RingProduct() {}

    /** Adds {@code t(left) %*% right} to the sum. The narrower block is the one that stays in the cache. */
    public static void addCross(RingMatrix left, RingMatrix right, RingMatrix sum) {
        if (left.rows() != right.rows() || sum.rows() != left.cols() || sum.cols() != right.cols()) {
            throw new IllegalArgumentException("the shapes do not fit");
        }
        boolean leftIsWide = left.cols() >= right.cols();
        for (int wide = 0; wide < Math.max(left.cols(), right.cols()); wide++) {
            for (int narrow = 0; narrow < Math.min(left.cols(), right.cols()); narrow++) {
                addDot(left, leftIsWide ? wide : narrow, right, leftIsWide ? narrow : wide, sum);
            }
        }
    }

    /** Carries are not counted term by term: they follow from the sum of the low words' upper halves. */
    private static void addDot(RingMatrix left, int i, RingMatrix right, int j, RingMatrix sum) {
        int rows = left.rows();
        int a = i * rows;
        int b = j * rows;
        LongVector lows = LongVector.zero(WORDS);
        LongVector uppers = lows;
        LongVector highs = lows;
        int row = 0;
        for (; row < WORDS.loopBound(rows); row += WORDS.length()) {
            LongVector x = LongVector.fromArray(WORDS, left.low, a + row);
            LongVector z = LongVector.fromArray(WORDS, right.low, b + row);
            LongVector term = x.mul(z);
            lows = lows.add(term);
            uppers = uppers.add(term.lanewise(VectorOperators.LSHR, HALF));
            highs = highs.add(x.mul(LongVector.fromArray(WORDS, right.high, b + row)))
                    .add(z.mul(LongVector.fromArray(WORDS, left.high, a + row)));
        }
        long low = lows.reduceLanes(VectorOperators.ADD);
        long upper = uppers.reduceLanes(VectorOperators.ADD);
        long high = highs.reduceLanes(VectorOperators.ADD);
        for (; row < rows; row++) {
            long term = left.low[a + row] * right.low[b + row];
            low += term;
            upper += term >>> HALF;
            high += left.low[a + row] * right.high[b + row] + left.high[a + row] * right.low[b + row];
        }
        long carries = (upper + ((low - (upper << HALF)) >>> HALF)) >>> HALF;
        sum.add(j * sum.rows() + i, low, high + carries + overflowOf(left.low, a, right.low, b, rows));
    }

    private static long overflowOf(long[] left, int a, long[] right, int b, int rows) {
        long overflow = 0;
        for (int row = 0; row < rows; row++) {
            overflow += Math.unsignedMultiplyHigh(left[a + row], right[b + row]);
        }
        return overflow;
    }
}
