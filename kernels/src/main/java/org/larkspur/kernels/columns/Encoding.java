package org.larkspur.kernels.columns;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.DoubleStream;

/** A chunk's first byte is the position of one of these, so their order is part of the stored format. */
enum Encoding {
    /** The doubles themselves. */
    RAW,

    /** Floats, for values that were widened from them. */
    SINGLE,

    /**
     * Each value is (base + code) / 10^exponent, so 1234.56 is 123456 with the exponent 2. If the chunk has missing values, they
     * have the largest code. After the codes comes each value that does not fit, as its row and its double.
     */
    DECIMAL,

    /** The number of different values, those values, and each row's code. A constant's codes take no bits. */
    DICTIONARY,

    /** The commonest value, the number of others, a bit for each row that has another, and a chunk of those. */
    SPARSE;

    static final ValueLayout.OfChar SHORT = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfFloat FLOAT = ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfDouble DOUBLE = ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    static final int DECIMAL_EXPONENT = 1;
    static final int DECIMAL_HAS_GAPS = 2;
    static final int DECIMAL_BASE = 3;
    static final int DECIMAL_EXCEPTIONS = 11;
    static final int DECIMAL_CODES = 13;
    static final int EXCEPTION_BYTES = Short.BYTES + Double.BYTES;

    static final int DICTIONARY_SIZE = 1;
    static final int DICTIONARY_VALUES = 3;

    static final int SPARSE_COMMON = 1;
    static final int SPARSE_OTHERS = 9;
    static final int SPARSE_BITS = 11;

    /** Each is exact, so a quotient is the double that a parser gives for the same digits. */
    static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> 10 * power).limit(16).toArray();

    private static final Encoding[] ALL = values();

    static Encoding at(MemorySegment bytes, long chunk) {
        return ALL[bytes.get(ValueLayout.JAVA_BYTE, chunk)];
    }

    /** A chunk of that length, with its first byte written. */
    ByteBuffer begin(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN).put((byte) ordinal());
    }

    /** Where a sparse chunk of so many rows has the chunk of its other values. */
    static int sparseValues(int rows) {
        return SPARSE_BITS + Math.ceilDiv(rows, Long.SIZE) * Long.BYTES;
    }
}
