package org.larkspur.kernels.ring;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Objects;

/** A matrix modulo 2^128, stored column after column with the low and the high words apart. Not for several threads. */
public final class RingMatrix {
    public static final int CELL_BYTES = 2 * Long.BYTES;

    final long[] low;
    final long[] high;
    private final int cols;
    private int rows;

    /** All zeros. */
    public RingMatrix(int rows, int cols) {
        this.rows = rows;
        this.cols = cols;
        this.low = new long[Math.multiplyExact(rows, cols)];
        this.high = new long[low.length];
    }

    public int rows() {
        return rows;
    }

    public int cols() {
        return cols;
    }

    public int bytes() {
        return rows * cols * CELL_BYTES;
    }

    /** Makes it a buffer for fewer rows, or again for as many as at first. Its cells mean nothing afterwards. */
    public void reshape(int newRows) {
        Objects.checkFromIndexSize(0, newRows * cols, low.length);
        rows = newRows;
    }

    public void set(int row, int col, long value) {
        low[col * rows + row] = value;
        high[col * rows + row] = value >> (Long.SIZE - 1);
    }

    /** The cell, taken to lie between -2^127 and 2^127. */
    public BigInteger get(int row, int col) {
        int at = col * rows + row;
        return new BigInteger(ByteBuffer.allocate(CELL_BYTES)
                .putLong(high[at])
                .putLong(low[at])
                .array());
    }

    public void add(RingMatrix other) {
        if (other.rows != rows || other.cols != cols) {
            throw new IllegalArgumentException("the shapes differ");
        }
        for (int at = 0, end = rows * cols; at < end; at++) {
            add(at, other.low[at], other.high[at]);
        }
    }

    public void negate() {
        for (int at = 0, end = rows * cols; at < end; at++) {
            high[at] = ~high[at] + (low[at] == 0 ? 1 : 0);
            low[at] = -low[at];
        }
    }

    /** All the low words and then all the high ones, little-endian. */
    public byte[] toBytes() {
        byte[] bytes = new byte[bytes()];
        words(bytes).put(low, 0, rows * cols).put(high, 0, rows * cols);
        return bytes;
    }

    /** Takes its cells from the first {@link #bytes} bytes, laid out as by {@link #toBytes}. */
    public void read(byte[] bytes) {
        words(bytes).get(low, 0, rows * cols).get(high, 0, rows * cols);
    }

    /** The carry is found without a branch, which on masked words would be a coin toss. */
    void add(int at, long addedLow, long addedHigh) {
        long sum = low[at] + addedLow;
        long carry = ((low[at] & addedLow) | ((low[at] | addedLow) & ~sum)) >>> (Long.SIZE - 1);
        low[at] = sum;
        high[at] += addedHigh + carry;
    }

    private static LongBuffer words(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }
}
