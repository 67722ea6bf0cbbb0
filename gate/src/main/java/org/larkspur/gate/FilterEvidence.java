package org.larkspur.gate;

/** How a vector divides the rows, for as long as it may turn out to be a narrow filter. */
public final class FilterEvidence {
    /** The heap that one takes. */
    public static final long BYTES = 104;

    private final int threshold;
    private final boolean condition;
    private final double[] values = new double[2];
    private final long[] rows = new long[2];
    private boolean ordinaryWeight;

    private FilterEvidence(int threshold, boolean condition) {
        this.threshold = threshold;
        this.condition = condition;
    }

    /** For a vector that selects the rows in which it is not zero. */
    public static FilterEvidence ofCondition(Rules rules) {
        return new FilterEvidence(rules.threshold(), true);
    }

    /** For a vector that multiplies. It is a filter if it holds only two values, since any two will do for 0 and 1. */
    public static FilterEvidence ofWeight(Rules rules) {
        return new FilterEvidence(rules.threshold(), false);
    }

    /** Adds {@code count} cells that lie {@code stride} apart. */
    public void add(double[] cells, int from, int stride, int count) {
        for (int i = 0; i < count && !settled(); i++) {
            double cell = cells[from + i * stride];
            add(condition ? (cell != 0 ? 1 : 0) : cell, 1);
        }
    }

    /** Adds what was counted on other rows. */
    public void merge(FilterEvidence other) {
        ordinaryWeight |= other.ordinaryWeight;
        for (int side = 0; side < 2 && other.rows[side] > 0; side++) {
            add(other.values[side], other.rows[side]);
        }
    }

    public boolean narrow(Rules rules) {
        return !ordinaryWeight && rules.narrow(rows[0], rows[0] + rows[1]);
    }

    boolean settled() {
        return ordinaryWeight || (rows[0] >= threshold && rows[1] >= threshold);
    }

    /** Both zeros are one value, and so are all NaNs. */
    private void add(double value, long times) {
        for (int side = 0; side < 2; side++) {
            if (rows[side] == 0 || values[side] == value || (Double.isNaN(value) && Double.isNaN(values[side]))) {
                values[side] = value;
                rows[side] += times;
                return;
            }
        }
        ordinaryWeight = true;
    }
}
