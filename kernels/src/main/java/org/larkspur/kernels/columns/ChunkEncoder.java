package org.larkspur.kernels.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** Chooses a chunk's {@link Encoding}. Values are given by their bits, and come back with the same bits, NaN and -0 included. */
public final class ChunkEncoder {
    public static final int MOST_ROWS = 1024;

    private static final int LARGEST_DICTIONARY = 256;
    private static final int HASH_BITS = 10;

    /** One value in so many is looked at to find the commonest. */
    private static final int SAMPLE_STEP = 7;

    /** Dictionaries and sparse chunks are decoded a value at a time, so they must be this much smaller to be chosen. */
    private static final double WORTH_A_SLOWER_DECODER = 0.8;

    private ChunkEncoder() {}

    /** Never more than a byte longer than the values themselves. */
    public static byte[] encode(long[] values) {
        if (values.length == 0 || values.length > MOST_ROWS) {
            throw new IllegalArgumentException("a chunk cannot have " + values.length + " rows");
        }
        byte[] dense = dense(values);
        return Encoding.sparseValues(values.length) < WORTH_A_SLOWER_DECODER * dense.length
                ? smaller(sparse(values), WORTH_A_SLOWER_DECODER, dense)
                : dense;
    }

    private static byte[] dense(long[] values) {
        byte[] plain = DecimalEncoder.encode(values)
                .map(decimal -> decimal.length < values.length * Float.BYTES
                        ? decimal
                        : smaller(Optional.of(decimal), 1, binary(values)))
                .orElseGet(() -> binary(values));
        return smaller(dictionary(values, WORTH_A_SLOWER_DECODER * plain.length), 1, plain);
    }

    private static byte[] smaller(Optional<byte[]> candidate, double share, byte[] otherwise) {
        return candidate
                .filter(chunk -> chunk.length < share * otherwise.length)
                .orElse(otherwise);
    }

    private static byte[] binary(long[] values) {
        if (Arrays.stream(values).allMatch(ChunkEncoder::isSingle)) {
            ByteBuffer out = Encoding.SINGLE.begin(1 + values.length * Float.BYTES);
            for (long value : values) {
                out.putFloat((float) Double.longBitsToDouble(value));
            }
            return out.array();
        }
        ByteBuffer out = Encoding.RAW.begin(1 + values.length * Double.BYTES);
        out.asLongBuffer().put(values);
        return out.array();
    }

    /** Java does not say what a conversion does to a NaN's payload, so only the usual NaN passes. */
    private static boolean isSingle(long value) {
        return Double.doubleToLongBits((float) Double.longBitsToDouble(value)) == value;
    }

    /** Empty unless it takes fewer bytes than the limit. */
    private static Optional<byte[]> dictionary(long[] values, double limit) {
        long[] entries = new long[LARGEST_DICTIONARY];
        short[] slots = new short[1 << HASH_BITS];
        byte[] places = new byte[values.length];
        int size = 0;
        for (int i = 0; i < values.length; i++) {
            int slot = (Long.hashCode(values[i] ^ (values[i] >>> 44)) * 0x9E37_79B9) >>> (Integer.SIZE - HASH_BITS);
            while (slots[slot] != 0 && entries[slots[slot] - 1] != values[i]) {
                slot = (slot + 1) % slots.length;
            }
            if (slots[slot] == 0) {
                if (size == LARGEST_DICTIONARY || dictionaryBytes(size + 1, values.length) >= limit) {
                    return Optional.empty();
                }
                entries[size++] = values[i];
                slots[slot] = (short) size;
            }
            places[i] = (byte) (slots[slot] - 1);
        }
        ByteBuffer out = Encoding.DICTIONARY.begin(dictionaryBytes(size, values.length));
        out.putChar((char) size);
        Arrays.stream(entries, 0, size).forEach(out::putLong);
        long[] codes = new long[values.length];
        Arrays.setAll(codes, i -> Byte.toUnsignedLong(places[i]));
        PackedCodes.write(codes, PackedCodes.bitsOf(size - 1L), out);
        return Optional.of(out.array());
    }

    private static int dictionaryBytes(int size, int rows) {
        return Encoding.DICTIONARY_VALUES
                + size * Double.BYTES
                + PackedCodes.bytes(rows, PackedCodes.bitsOf(size - 1L));
    }

    /** Empty unless about a quarter of the values are the same. */
    private static Optional<byte[]> sparse(long[] values) {
        long common = commonest(values);
        if (count(values, common, SAMPLE_STEP) * SAMPLE_STEP < values.length / 4) {
            return Optional.empty();
        }
        long[] bits = new long[Math.ceilDiv(values.length, Long.SIZE)];
        long[] others = new long[values.length];
        int count = 0;
        for (int i = 0; i < values.length; i++) {
            long other = PackedCodes.differ(values[i], common) & 1;
            bits[i / Long.SIZE] |= other << i;
            others[count] = values[i];
            count += (int) other;
        }
        if (count == 0) {
            return Optional.empty();
        }
        byte[] rest = dense(Arrays.copyOf(others, count));
        ByteBuffer out = Encoding.SPARSE.begin(Encoding.sparseValues(values.length) + rest.length);
        out.putLong(common).putChar((char) count);
        Arrays.stream(bits).forEach(out::putLong);
        return Optional.of(out.put(rest).array());
    }

    /** The value of most rows if there is one, by Boyer and Moore's vote. Otherwise zero is the likeliest. */
    private static long commonest(long[] values) {
        long leader = 0;
        int lead = 0;
        for (int i = 0; i < values.length; i += SAMPLE_STEP) {
            leader = lead == 0 ? values[i] : leader;
            lead += values[i] == leader ? 1 : -1;
        }
        return count(values, leader, SAMPLE_STEP) > count(values, 0, SAMPLE_STEP) ? leader : 0;
    }

    static int count(long[] values, long wanted, int step) {
        long count = 0;
        for (int i = 0; i < values.length; i += step) {
            count += 1 + PackedCodes.differ(values[i], wanted);
        }
        return (int) count;
    }
}
