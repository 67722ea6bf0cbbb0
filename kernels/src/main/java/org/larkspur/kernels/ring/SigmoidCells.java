package org.larkspur.kernels.ring;

import java.util.Arrays;

/**
 * The sigmoid as one polynomial for each <i>cell</i>, a half unit of the score, and the sum of the polynomials that a string
 * of bits selects. Bit 0 stands for the cell at minus the reach. Beyond 64 either way the sigmoid is 0 or 1 to 27 digits.
 */
final class SigmoidCells {
    /** The poles lie 2 pi cells away, so the first term that is left out is under 3e-15 a whole cell from the centre. */
    static final int TERMS = 18;

    private static final int CURVED_WORDS = 4;
    private static final int CURVED_CELLS = CURVED_WORDS * Long.SIZE;
    private static final int BYTE_VALUES = 1 << Byte.SIZE;

    /** For each byte of the curved cells and each of its values, the sum of the polynomials that it selects. */
    private static final double[] SUMS = sumsOfEachByte();

    private SigmoidCells() {}

    /**
     * Adds up the polynomials of the cells c whose bit {@code (c - turn)}, counted around the string, is set.
     *
     * @param words of the string, which begins at {@code from}. A power of two
     * @param polynomial is overwritten with the sum over the curved cells, lowest term first
     * @return how many of the selected cells lie above those, where the sigmoid is 1
     */
    static int select(long[] strings, int from, int words, int turn, double[] polynomial) {
        Arrays.fill(polynomial, 0);
        int firstCurved = (words - CURVED_WORDS) / 2;
        for (int word = 0; word < CURVED_WORDS; word++) {
            long bits = wordAt(strings, from, words, (firstCurved + word) * Long.SIZE - turn);
            for (int part = 0; part < Long.BYTES; part++, bits >>>= Byte.SIZE) {
                int sum = ((word * Long.BYTES + part) * BYTE_VALUES + (int) (bits & 0xFF)) * TERMS;
                for (int term = 0; term < TERMS; term++) {
                    polynomial[term] += SUMS[sum + term];
                }
            }
        }
        int ones = 0;
        for (int word = firstCurved + CURVED_WORDS; word < words; word++) {
            ones += Long.bitCount(wordAt(strings, from, words, word * Long.SIZE - turn));
        }
        return ones;
    }

    /** By the score, of which a cell is half a unit. */
    static void differentiate(double[] polynomial) {
        Arrays.setAll(polynomial, term -> term + 1 < TERMS ? 2 * (term + 1) * polynomial[term + 1] : 0);
    }

    private static long wordAt(long[] strings, int from, int words, int bit) {
        long first = strings[from + ((bit >> 6) & (words - 1))];
        long second = strings[from + (((bit >> 6) + 1) & (words - 1))];
        int shift = bit & (Long.SIZE - 1);
        return first >>> shift | second << 1 << (Long.SIZE - 1 - shift);
    }

    private static double[] sumsOfEachByte() {
        double[] sums = new double[CURVED_CELLS / Byte.SIZE * BYTE_VALUES * TERMS];
        for (int cell = 0; cell < CURVED_CELLS; cell++) {
            double[] own = seriesAt((cell - CURVED_CELLS / 2) * 0.5);
            for (int value = 0; value < BYTE_VALUES; value++) {
                int bit = value >> (cell % Byte.SIZE) & 1;
                for (int term = 0; term < TERMS; term++) {
                    sums[(cell / Byte.SIZE * BYTE_VALUES + value) * TERMS + term] += bit * own[term];
                }
            }
        }
        return sums;
    }

    /** Taylor's series in cells, from s' = s (1 - s). Every machine gets the same bits, as the two sites must. */
    private static double[] seriesAt(double score) {
        double[] series = new double[TERMS];
        series[0] = 1 / (1 + StrictMath.exp(-score));
        for (int term = 1; term < TERMS; term++) {
            double slope = series[term - 1];
            for (int lower = 0; lower < term; lower++) {
                slope -= series[lower] * series[term - 1 - lower];
            }
            series[term] = slope / (2 * term);
        }
        return series;
    }
}
