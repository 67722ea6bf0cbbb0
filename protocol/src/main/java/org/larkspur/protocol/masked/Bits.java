package org.larkspur.protocol.masked;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** An immutable row of bits, on which one operation works 64 gates of a circuit at a time. */
public final class Bits {
    private final long[] words;

    private Bits(long[] words) {
        this.words = words;
    }

    /** From the array's first bytes, laid out as by {@link #toBytes}. */
    public static Bits of(byte[] bytes, int count) {
        long[] words = new long[count];
        ByteBuffer.wrap(bytes).asLongBuffer().get(words);
        return new Bits(words);
    }

    /** The same bit of each value, and zeros up to the end of the last word. */
    public static Bits slice(long[] values, int bit) {
        long[] words = new long[Math.ceilDiv(values.length, Long.SIZE)];
        for (int at = 0; at < values.length; at++) {
            words[at / Long.SIZE] |= (values[at] >>> bit & 1) << (at % Long.SIZE);
        }
        return new Bits(words);
    }

    public static Bits zeros(int count) {
        return new Bits(new long[count]);
    }

    public static Bits join(List<Bits> parts) {
        return new Bits(
                parts.stream().flatMapToLong(part -> Arrays.stream(part.words)).toArray());
    }

    /** One of so many parts of equal length. */
    public Bits part(int index, int parts) {
        int length = words.length / parts;
        return new Bits(Arrays.copyOfRange(words, index * length, (index + 1) * length));
    }

    public Bits xor(Bits other) {
        return zip(other, (a, b) -> a ^ b);
    }

    public Bits and(Bits other) {
        return zip(other, (a, b) -> a & b);
    }

    public int words() {
        return words.length;
    }

    public long word(int index) {
        return words[index];
    }

    public byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
        bytes.asLongBuffer().put(words);
        return bytes.array();
    }

    private Bits zip(Bits other, LongBinaryOperator gate) {
        if (other.words.length != words.length) {
            throw new IllegalArgumentException("the lengths differ");
        }
        long[] result = new long[words.length];
        Arrays.setAll(result, at -> gate.applyAsLong(words[at], other.words[at]));
        return new Bits(result);
    }
}
