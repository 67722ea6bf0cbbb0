package org.larkspur.gate;

import java.util.Arrays;

/**
 * How many of a vector's rows differ from its commonest value. That number never falls as rows are added, so counting
 * stops once it reaches the threshold, which for most vectors takes little more than that many rows.
 */
public final class Variety {
    /** The object and the headers of its arrays. */
    private static final int FIXED_BYTES = 80;

    private final int threshold;
    private long[] values = new long[4];
    private long[] counts = new long[4];
    private int distinct;
    private long rows;
    private long commonest;

    public Variety(int threshold) {
        this.threshold = threshold;
    }

    /** The most heap that one takes. It is varied at the latest when it has met one value more than the threshold. */
    public static long mostBytes(Rules rules) {
        return FIXED_BYTES + 2L * Long.BYTES * (rules.threshold() + 1L);
    }

    /** The heap that it takes now. */
    long bytes() {
        return FIXED_BYTES + (values == null ? 0 : 2L * Long.BYTES * values.length);
    }

    /** Adds {@code count} cells that lie {@code stride} apart. */
    public void add(double[] cells, int from, int stride, int count) {
        if (!varied() && count >= 2 * threshold && hasUnequalPairs(cells, from, stride, count)) {
            becomeVaried();
        }
        for (int i = 0; i < count && !varied(); i++) {
            add(cells[from + i * stride], 1);
        }
    }

    /** A short cut for most vectors: each pair of unequal rows holds one that differs from the commonest value. */
    private boolean hasUnequalPairs(double[] cells, int from, int stride, int count) {
        int unequal = 0;
        for (int i = 1; i < count && unequal < threshold; i += 2) {
            unequal += Math.abs(cells[from + i * stride] - cells[from + (i - 1) * stride]) > 0 ? 1 : 0;
        }
        return unequal >= threshold;
    }

    /** Adds so many rows of one value. Both zeros are one value, and so are all NaNs. */
    public void add(double value, long times) {
        if (varied()) {
            return;
        }
        long bits = Double.doubleToLongBits(value + 0.0);
        int slot = 0;
        while (slot < distinct && values[slot] != bits) {
            slot++;
        }
        if (slot == distinct) {
            if (distinct == values.length) {
                int room = (int) Math.max(distinct + 1, Math.min(4L * distinct, threshold + 1L));
                values = Arrays.copyOf(values, room);
                counts = Arrays.copyOf(counts, room);
            }
            values[distinct++] = bits;
        }
        counts[slot] += times;
        rows += times;
        commonest = Math.max(commonest, counts[slot]);
        if (varied()) {
            becomeVaried();
        }
    }

    private void becomeVaried() {
        rows = threshold;
        commonest = 0;
        values = null;
        counts = null;
        distinct = 0;
    }

    /** Adds what was counted on other rows. */
    public void merge(Variety other) {
        if (other.varied()) {
            becomeVaried();
        }
        for (int slot = 0; slot < other.distinct && !varied(); slot++) {
            add(Double.longBitsToDouble(other.values[slot]), other.counts[slot]);
        }
    }

    /** Whether no further row could make the vector nearly constant. */
    public boolean varied() {
        return exceptions() >= threshold;
    }

    /** Whether all the rows have one value. */
    boolean constant() {
        return exceptions() == 0;
    }

    /** Exact while it is under the threshold. */
    long exceptions() {
        return rows - commonest;
    }

    /** Exact until the vector is {@link #varied}. */
    long rows() {
        return rows;
    }
}
