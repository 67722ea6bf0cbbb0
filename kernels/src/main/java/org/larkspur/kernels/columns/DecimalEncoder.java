package org.larkspur.kernels.columns;

import static org.larkspur.kernels.columns.Encoding.EXCEPTION_BYTES;
import static org.larkspur.kernels.columns.Encoding.POWERS_OF_TEN;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** Writes {@link Encoding#DECIMAL}, with the exponent that suits a sample and the number of bits that suits all the values. */
final class DecimalEncoder {
    private static final int SAMPLE = 48;
    private static final double BITS_OF_A_DIGIT = 3.32;

    /** Below this, a difference of two numbers and the code of a gap fit in 52 bits. */
    private static final long LIMIT = 1L << 50;

    private static final int MOST_BITS = 52;

    /** Adding it rounds a number below the limit to a whole one, which is then in the sum's low bits. */
    private static final double ROUNDER = 0x1.8p52;

    /** In the place of digits. Each is so far above any that its distance from them has a length of its own. */
    private static final long GAP = 3L << 57;

    private static final long MISFIT = 2 * GAP;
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
        while (exponent < POWERS_OF_TEN.length && digitsOf(value, POWERS_OF_TEN[exponent]) == MISFIT) {
            exponent++;
        }
        return exponent;
    }

    /** Rounding gives 0 for -0, which is therefore a misfit. */
    private static long digitsOf(long value, double power) {
        double rounded = Double.longBitsToDouble(value) * power + ROUNDER;
        long digits = Double.doubleToRawLongBits(rounded) - Double.doubleToRawLongBits(ROUNDER);
        long misfit = PackedCodes.differ(Double.doubleToRawLongBits((rounded - ROUNDER) / power), value)
                | PackedCodes.differ((digits + LIMIT) >>> (MOST_BITS - 1), 0);
        return digits ^ ((digits ^ MISFIT) & misfit);
    }

    private static byte[] encode(long[] values, int exponent) {
        long[] codes = new long[values.length];
        long base = findDigits(values, POWERS_OF_TEN[exponent], codes);
        int gapCodes = Math.min(1, ChunkEncoder.count(values, MISSING, 1));
        int bits = cheapestBits(codes, base - gapCodes);
        char[] exceptions = turnIntoCodes(codes, base, PackedCodes.largest(bits), gapCodes);
        ByteBuffer out = Encoding.DECIMAL.begin(
                Encoding.DECIMAL_CODES + PackedCodes.bytes(values.length, bits) + exceptions.length * EXCEPTION_BYTES);
        out.put((byte) exponent).put((byte) gapCodes).putLong(base).putChar((char) exceptions.length);
        PackedCodes.write(codes, bits, out);
        for (char row : exceptions) {
            out.putChar(row).putLong(values[row]);
        }
        return out.array();
    }

    /** Returns the least of them. */
    private static long findDigits(long[] values, double power, long[] digits) {
        long least = LIMIT;
        for (int i = 0; i < values.length; i++) {
            digits[i] = GAP ^ ((GAP ^ digitsOf(values[i], power)) & PackedCodes.differ(values[i], MISSING));
            least = Math.min(least, digits[i]);
        }
        return least;
    }

    /** Returns the rows that have no code. */
    private static char[] turnIntoCodes(long[] digits, long base, long largest, int gapCodes) {
        char[] exceptions = new char[digits.length];
        int count = 0;
        for (int i = 0; i < digits.length; i++) {
            long present = PackedCodes.differ(digits[i], GAP);
            long code = (digits[i] - base) & present;
            if (code > largest - gapCodes && present != 0) {
                exceptions[count++] = (char) i;
                code = 0;
            }
            digits[i] = code | (largest & ~present);
        }
        return Arrays.copyOf(exceptions, count);
    }

    /** A few large values cost less as exceptions than as more bits for every row. */
    private static int cheapestBits(long[] digits, long zero) {
        int[] needing = new int[Long.SIZE + 1];
        for (long number : digits) {
            needing[PackedCodes.bitsOf(number - zero)]++;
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
