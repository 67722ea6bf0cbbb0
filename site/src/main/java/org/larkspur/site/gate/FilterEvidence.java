package org.larkspur.site.gate;

/** How many rows a vector takes, for as long as it may turn out to be a narrow filter. */
public final class FilterEvidence {
    private final int threshold;
    private final boolean zeroOrOneOnly;
    private long rows;
    private long taken;
    private boolean ordinaryWeight;

    private FilterEvidence(int threshold, boolean zeroOrOneOnly) {
        this.threshold = threshold;
        this.zeroOrOneOnly = zeroOrOneOnly;
    }

    /** For a vector that selects the rows in which it is not zero. */
    public static FilterEvidence ofCondition(Rules rules) {
        return new FilterEvidence(rules.threshold(), false);
    }

    /** For a vector that multiplies. It is a filter only if it holds nothing but zeros and ones. */
    public static FilterEvidence ofWeight(Rules rules) {
        return new FilterEvidence(rules.threshold(), true);
    }

    /** Adds {@code count} cells that lie {@code stride} apart. */
    public void add(double[] cells, int from, int stride, int count) {
        if (ordinaryWeight || (taken >= threshold && rows - taken >= threshold)) {
            return;
        }
        rows += count;
        for (int i = 0; i < count; i++) {
            double cell = cells[from + i * stride];
            taken += cell != 0 ? 1 : 0;
            ordinaryWeight |= zeroOrOneOnly && cell != 0 && cell != 1;
        }
    }

    /** Adds what was counted on other rows. */
    public void merge(FilterEvidence other) {
        rows += other.rows;
        taken += other.taken;
        ordinaryWeight |= other.ordinaryWeight;
    }

    public boolean narrow(Rules rules) {
        return !ordinaryWeight && rules.narrow(taken, rows);
    }
}
