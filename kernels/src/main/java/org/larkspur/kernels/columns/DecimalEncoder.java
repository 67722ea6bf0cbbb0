package org.larkspur.kernels.columns;

import static org.larkspur.kernels.columns.Encoding.EXCEPTION_BYTES;
import static org.larkspur.kernels.columns.Encoding.POWERS_OF_TEN;

import java.nio.ByteBuffer;
import java.util.Optional;

/** Writes {@link Encoding#DECIMAL}, with the exponent that suits a sample and the number of bits that suits all the values. */
final class DecimalEncoder {
    private static final int SAMPLE = 48;
    private static final double BITS_OF_A_DIGIT = 3.32;

    /** Below this, a difference of two numbers and the code of a gap fit in 52 bits. */
    private static final double LIMIT = 0x1p51;

    private static final int MOST_BITS = 52;
    private static final long GAP = Long.MIN_VALUE;
    private static final long MISFIT = Long.MAX_VALUE;
    private static final long MISSING = Double.doubleToRawLongBits(Double.NaN);

    private DecimalEncoder() {}

    /** Empty if most of the values, which are given by their bits, are no short decimals. */
    static Optional<byte[]> encode(long[] values) {
        int[] withExponent = new int[POWERS_OF_TEN.length + 1];
        int sampled = 0;
        for (int i = 0; i < values.length; i += (values.length / SAMPLE) | 1) {
            if (values[i] != MISSING) {
                withExponent[leastExponent(values[i])]++;
                sampled++;
            }
        }
        int best = -1;
        double leastBits = (double) sampled * Long.SIZE;
        for (int exponent = 0, misfits = sampled; exponent < POWERS_OF_TEN.length; exponent++) {
            misfits -= withExponent[exponent];
            double bits = sampled * BITS_OF_A_DIGIT * exponent + misfits * Byte.SIZE * EXCEPTION_BYTES;
            if (bits < leastBits) {
                leastBits = bits;
                best = exponent;
            }
        }
        return best < 0 ? Optional.empty() : Optional.of(encode(values, best));
    }

    private static int leastExponent(long value) {
        int exponent = 0;
        while (exponent < POWERS_OF_TEN.length && digitsOf(value, exponent) == MISFIT) {
            exponent++;
        }
        return exponent;
    }

    /** It goes through a long, as the decoder's does, so that -0 is a misfit. */
    private static long digitsOf(long value, int exponent) {
        if (value == MISSING) {
            return GAP;
        }
        double scaled = Math.rint(Double.longBitsToDouble(value) * POWERS_OF_TEN[exponent]);
        long digits = (long) scaled;
        return Math.abs(scaled) < LIMIT
                        && Double.doubleToRawLongBits((double) digits / POWERS_OF_TEN[exponent]) == value
                ? digits
                : MISFIT;
    }

    private static byte[] encode(long[] values, int exponent) {
        long[] codes = new long[values.length];
        long base = (long) LIMIT;
        int gapCodes = 0;
        for (int i = 0; i < values.length; i++) {
            codes[i] = digitsOf(values[i], exponent);
            if (codes[i] == GAP) {
                gapCodes = 1;
            } else {
                base = Math.min(base, codes[i]);
            }
        }
        int bits = cheapestBits(codes, base - gapCodes);
        long largest = PackedCodes.largest(bits);
        char[] exceptions = new char[values.length];
        int count = 0;
        for (int i = 0; i < values.length; i++) {
            if (codes[i] > base + largest - gapCodes) {
                exceptions[count++] = (char) i;
                codes[i] = 0;
            } else {
                codes[i] = codes[i] == GAP ? largest : codes[i] - base;
            }
        }
        ByteBuffer out = Encoding.DECIMAL.begin(
                Encoding.DECIMAL_CODES + PackedCodes.bytes(values.length, bits) + count * EXCEPTION_BYTES);
        out.put((byte) exponent).put((byte) gapCodes).putLong(base).putChar((char) count);
        PackedCodes.write(codes, bits, out);
        for (int i = 0; i < count; i++) {
            out.putChar(exceptions[i]).putLong(values[exceptions[i]]);
        }
        return out.array();
    }

    /** A few large values cost less as exceptions than as more bits for every row. */
    private static int cheapestBits(long[] digits, long zero) {
        int[] needing = new int[MOST_BITS + 1];
        for (long number : digits) {
            if (number != GAP && number != MISFIT) {
                needing[PackedCodes.bitsOf(number - zero)]++;
            }
        }
        int best = MOST_BITS;
        for (int bits = MOST_BITS, beyond = 0, least = Integer.MAX_VALUE; bits >= 0; beyond += needing[bits--]) {
            int bytes = PackedCodes.bytes(digits.length, bits) + beyond * EXCEPTION_BYTES;
            if (bytes <= least) {
                least = bytes;
                best = bits;
            }
        }
        return best;
    }
}
