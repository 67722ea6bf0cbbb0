package org.larkspur.kernels.scan;

import java.util.Arrays;

/** Some of a panel's rows, both as bits and as a list. */
public final class PanelRows {
    private final long[] bits;
    private final int[] list;
    private int count;

    /** None, of a panel with a whole number of words of rows. */
    public PanelRows(int panelRows) {
        bits = new long[panelRows / Long.SIZE];
        list = new int[panelRows];
    }

    /** One word of the bits of the first {@code length} rows. */
    public static long allOf(int word, int length) {
        int bits = length - word * Long.SIZE;
        return bits >= Long.SIZE ? -1L : bits <= 0 ? 0 : (1L << bits) - 1;
    }

    public void select(long[] chosen) {
        int found = 0;
        for (int word = 0; word < bits.length; word++) {
            bits[word] = chosen[word];
            for (long rest = chosen[word]; rest != 0; rest &= rest - 1) {
                list[found++] = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
            }
        }
        count = found;
    }

    public void selectFirst(int length) {
        Arrays.setAll(bits, word -> allOf(word, length));
        select(bits);
    }

    public int count() {
        return count;
    }

    /** The first {@link #count} entries are the rows, ascending. The rest are other rows of the panel. Read them only. */
    public int[] list() {
        return list;
    }

    /** Read them only. */
    public long[] bits() {
        return bits;
    }

    /** Sets these rows' bits in a union. */
    public void addTo(long[] union) {
        for (int word = 0; word < bits.length; word++) {
            union[word] |= bits[word];
        }
    }

    /** How many of them precede a row of the panel. */
    int before(int row) {
        int found = 0;
        for (int word = 0; word < bits.length; word++) {
            found += Long.bitCount(bits[word] & allOf(word, row));
        }
        return found;
    }
}
