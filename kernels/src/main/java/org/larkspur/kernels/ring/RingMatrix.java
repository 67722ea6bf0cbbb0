package org.larkspur.kernels.ring;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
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

    public void set(int row, int col, BigInteger value) {
        low[col * rows + row] = value.longValue();
        high[col * rows + row] = value.shiftRight(Long.SIZE).longValue();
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

    public void subtract(RingMatrix other) {
        negate();
        add(other);
        negate();
    }

    /** So many cells of one column, from a row on, as a column of their own. */
    public RingMatrix part(int firstRow, int count, int col) {
        Objects.checkFromIndexSize(firstRow, count, rows);
        RingMatrix part = new RingMatrix(count, 1);
        System.arraycopy(low, col * rows + firstRow, part.low, 0, count);
        System.arraycopy(high, col * rows + firstRow, part.high, 0, count);
        return part;
    }

    /** So many rows, from one on. */
    public RingMatrix rowsFrom(int firstRow, int count) {
        Objects.checkFromIndexSize(firstRow, count, rows);
        RingMatrix part = new RingMatrix(count, cols);
        for (int col = 0; col < cols; col++) {
            System.arraycopy(low, col * rows + firstRow, part.low, col * count, count);
            System.arraycopy(high, col * rows + firstRow, part.high, col * count, count);
        }
        return part;
    }

    /** One column, with the cells of each part in turn, column after column. */
    public static RingMatrix stacked(List<RingMatrix> parts) {
        RingMatrix all = new RingMatrix(
                parts.stream().mapToInt(part -> part.rows * part.cols).sum(), 1);
        int first = 0;
        for (RingMatrix part : parts) {
            System.arraycopy(part.low, 0, all.low, first, part.rows * part.cols);
            System.arraycopy(part.high, 0, all.high, first, part.rows * part.cols);
            first += part.rows * part.cols;
        }
        return all;
    }

    /** Carries a hash of each column's low words on, by which a changed cell shows. It is not cryptographic. */
    public void hashColumnsInto(long[] hashes) {
        for (int col = 0; col < cols; col++) {
            long hash = hashes[col];
            for (int at = col * rows; at < (col + 1) * rows; at++) {
                hash = Long.rotateLeft(hash + low[at], 23) * 0x9E37_79B9_7F4A_7C15L;
            }
            hashes[col] = hash;
        }
    }

    /** The dot product of each row with the same row of the other. */
    RingMatrix rowProducts(RingMatrix other) {
        RingMatrix sums = new RingMatrix(rows, 1);
        for (int col = 0, at = 0; col < cols; col++) {
            for (int row = 0; row < rows; row++, at++) {
                sums.add(
                        row,
                        low[at] * other.low[at],
                        Math.unsignedMultiplyHigh(low[at], other.low[at])
                                + low[at] * other.high[at]
                                + high[at] * other.low[at]);
            }
        }
        return sums;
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

    /** Takes one column from a cell's 16 bytes after another, so that a stream gives the same rows however they are cut into blocks. */
    public void readColumn(byte[] bytes, int col) {
        LongBuffer words = words(bytes);
        for (int at = col * rows; at < (col + 1) * rows; at++) {
            low[at] = words.get();
            high[at] = words.get();
        }
    }

    /** Writes the lowest 8 to 16 bytes of each cell: all the low words, and then each further byte of all the cells. */
    public void write(ByteBuffer to, int cellBytes) {
        int cells = rows * cols;
        to.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(low, 0, cells);
        int at = to.position() + cells * Long.BYTES;
        for (int shift = 0; shift < (cellBytes - Long.BYTES) * Byte.SIZE; shift += Byte.SIZE) {
            for (int cell = 0; cell < cells; cell++) {
                to.put(at++, (byte) (high[cell] >>> shift));
            }
        }
        to.position(at);
    }

    /** Reads what {@link #write} wrote. The cells' other bytes become zero. */
    public void read(ByteBuffer from, int cellBytes) {
        int cells = rows * cols;
        from.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(low, 0, cells);
        Arrays.fill(high, 0);
        int at = from.position() + cells * Long.BYTES;
        for (int shift = 0; shift < (cellBytes - Long.BYTES) * Byte.SIZE; shift += Byte.SIZE) {
            for (int cell = 0; cell < cells; cell++) {
                high[cell] |= (from.get(at++) & 0xFFL) << shift;
            }
        }
        from.position(at);
    }

    void addMultiple(int at, long factor, RingMatrix other, int from) {
        long cell = other.low[from];
        add(
                at,
                factor * cell,
                Math.unsignedMultiplyHigh(factor, cell)
                        + factor * other.high[from]
                        + (factor >> (Long.SIZE - 1)) * cell);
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
