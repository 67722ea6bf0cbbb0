package org.larkspur.kernels.columns;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.larkspur.kernels.columns.Encoding.DOUBLE;
import static org.larkspur.kernels.columns.Encoding.EXCEPTION_BYTES;
import static org.larkspur.kernels.columns.Encoding.FLOAT;
import static org.larkspur.kernels.columns.Encoding.LONG;
import static org.larkspur.kernels.columns.Encoding.SHORT;
import static org.larkspur.kernels.columns.PackedCodes.STREAMS;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Decodes what {@link ChunkEncoder} wrote. A chunk is given by where it starts and how many rows it has. For one thread. */
public final class ChunkDecoder {
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED.length() > STREAMS
            ? DoubleVector.SPECIES_512
            : DoubleVector.SPECIES_PREFERRED;
    private static final int LANES = SPECIES.length();

    private final double[] others = new double[ChunkEncoder.MOST_ROWS];

    /**
     * Puts each row from {@code from} to before {@code to} at its own index.
     *
     * @param out as long as the longest chunk. Its other entries may be overwritten too.
     */
    public void decode(MemorySegment bytes, long chunk, int rows, int from, int to, double[] out) {
        int first = from & -STREAMS;
        int end = (to + STREAMS - 1) & -STREAMS;
        switch (Encoding.at(bytes, chunk)) {
            case RAW -> MemorySegment.copy(bytes, DOUBLE, chunk + 1 + (long) from * Double.BYTES, out, from, to - from);
            case SINGLE -> singles(bytes, chunk, from, to, out);
            case DECIMAL -> decimals(bytes, chunk, rows, first, end, out);
            case DICTIONARY -> entries(bytes, chunk, first, end, out);
            case SPARSE -> sparse(bytes, chunk, rows, from, to, out);
        }
    }

    /** One row's value, without vectors. */
    public static double valueAt(MemorySegment bytes, long chunk, int rows, int row) {
        return switch (Encoding.at(bytes, chunk)) {
            case RAW -> bytes.get(DOUBLE, chunk + 1 + (long) row * Double.BYTES);
            case SINGLE -> single(bytes, chunk, row);
            case DECIMAL -> decimal(bytes, chunk, rows, row);
            case DICTIONARY -> entry(bytes, chunk, (int) PackedCodes.get(bytes, dictionaryCodes(bytes, chunk), row));
            case SPARSE ->
                ((sparseWord(bytes, chunk, row / Long.SIZE) >>> row) & 1) == 0
                        ? bytes.get(DOUBLE, chunk + Encoding.SPARSE_COMMON)
                        : valueAt(
                                bytes,
                                chunk + Encoding.sparseValues(rows),
                                bytes.get(SHORT, chunk + Encoding.SPARSE_OTHERS),
                                othersBefore(bytes, chunk, row));
        };
    }

    private static void singles(MemorySegment bytes, long chunk, int from, int to, double[] out) {
        for (int row = from; row < to; row++) {
            out[row] = single(bytes, chunk, row);
        }
    }

    private static double single(MemorySegment bytes, long chunk, int row) {
        float value = bytes.get(FLOAT, chunk + 1 + (long) row * Float.BYTES);
        return Float.isNaN(value) ? Double.NaN : value;
    }

    private static void decimals(MemorySegment bytes, long chunk, int rows, int from, int to, double[] out) {
        long base = bytes.get(LONG, chunk + Encoding.DECIMAL_BASE);
        CodeUnpacker.unpack(bytes, chunk + Encoding.DECIMAL_CODES, base, from, to, out);
        double power = power(bytes, chunk);
        double gap = gap(bytes, chunk, base);
        if (power != 1 || !Double.isNaN(gap)) {
            scale(out, from, to, power, gap);
        }
        int count = bytes.get(SHORT, chunk + Encoding.DECIMAL_EXCEPTIONS);
        if (count > 0) {
            for (long at = exceptions(bytes, chunk, rows); count > 0; count--, at += EXCEPTION_BYTES) {
                out[bytes.get(SHORT, at)] = bytes.get(DOUBLE, at + Short.BYTES);
            }
        }
    }

    private static void scale(double[] digits, int from, int to, double power, double gap) {
        for (int i = from; i < to; i += LANES) {
            DoubleVector some = DoubleVector.fromArray(SPECIES, digits, i);
            some.div(power).blend(Double.NaN, some.eq(gap)).intoArray(digits, i);
        }
    }

    private static double decimal(MemorySegment bytes, long chunk, int rows, int row) {
        long at = exceptions(bytes, chunk, rows);
        for (int left = bytes.get(SHORT, chunk + Encoding.DECIMAL_EXCEPTIONS); left > 0; left--) {
            if (bytes.get(SHORT, at) == row) {
                return bytes.get(DOUBLE, at + Short.BYTES);
            }
            at += EXCEPTION_BYTES;
        }
        long base = bytes.get(LONG, chunk + Encoding.DECIMAL_BASE);
        double digits = (double) (base + PackedCodes.get(bytes, chunk + Encoding.DECIMAL_CODES, row));
        return digits == gap(bytes, chunk, base) ? Double.NaN : digits / power(bytes, chunk);
    }

    private static double power(MemorySegment bytes, long chunk) {
        return Encoding.POWERS_OF_TEN[bytes.get(JAVA_BYTE, chunk + Encoding.DECIMAL_EXPONENT)];
    }

    /** The digits that stand for a missing value, or NaN if none do. */
    private static double gap(MemorySegment bytes, long chunk, long base) {
        return bytes.get(JAVA_BYTE, chunk + Encoding.DECIMAL_HAS_GAPS) == 0
                ? Double.NaN
                : (double) (base + PackedCodes.largest(PackedCodes.bitsAt(bytes, chunk + Encoding.DECIMAL_CODES)));
    }

    private static long exceptions(MemorySegment bytes, long chunk, int rows) {
        long codes = chunk + Encoding.DECIMAL_CODES;
        return codes + PackedCodes.bytes(rows, PackedCodes.bitsAt(bytes, codes));
    }

    private static void entries(MemorySegment bytes, long chunk, int from, int to, double[] out) {
        CodeUnpacker.unpack(bytes, dictionaryCodes(bytes, chunk), 0, from, to, out);
        for (int row = from; row < to; row++) {
            out[row] = entry(bytes, chunk, (int) out[row]);
        }
    }

    private static double entry(MemorySegment bytes, long chunk, int code) {
        return bytes.get(DOUBLE, chunk + Encoding.DICTIONARY_VALUES + (long) code * Double.BYTES);
    }

    private static long dictionaryCodes(MemorySegment bytes, long chunk) {
        long size = bytes.get(SHORT, chunk + Encoding.DICTIONARY_SIZE);
        return chunk + Encoding.DICTIONARY_VALUES + size * Double.BYTES;
    }

    private void sparse(MemorySegment bytes, long chunk, int rows, int from, int to, double[] out) {
        int firstWord = from / Long.SIZE;
        int endWord = Math.ceilDiv(to, Long.SIZE);
        int next = othersBefore(bytes, chunk, firstWord * Long.SIZE);
        int end = othersBefore(bytes, chunk, endWord * Long.SIZE);
        int count = bytes.get(SHORT, chunk + Encoding.SPARSE_OTHERS);
        decode(bytes, chunk + Encoding.sparseValues(rows), count, next, end, others);
        Arrays.fill(out, from, to, bytes.get(DOUBLE, chunk + Encoding.SPARSE_COMMON));
        for (int word = firstWord; word < endWord; word++) {
            for (long rest = sparseWord(bytes, chunk, word); rest != 0; rest &= rest - 1) {
                out[word * Long.SIZE + Long.numberOfTrailingZeros(rest)] = others[next++];
            }
        }
    }

    private static long sparseWord(MemorySegment bytes, long chunk, int word) {
        return bytes.get(LONG, chunk + Encoding.SPARSE_BITS + (long) word * Long.BYTES);
    }

    private static int othersBefore(MemorySegment bytes, long chunk, int row) {
        int count = row % Long.SIZE == 0 ? 0 : Long.bitCount(sparseWord(bytes, chunk, row / Long.SIZE) << -row);
        for (int word = 0; word < row / Long.SIZE; word++) {
            count += Long.bitCount(sparseWord(bytes, chunk, word));
        }
        return count;
    }
}
