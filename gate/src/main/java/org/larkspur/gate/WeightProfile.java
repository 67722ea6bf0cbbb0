package org.larkspur.gate;

/** The range of a table's weights that are not zero. */
public final class WeightProfile {
    private long rows;
    private double low = Double.POSITIVE_INFINITY;
    private double high = Double.NEGATIVE_INFINITY;

    public void add(double weight) {
        rows++;
        if (weight != 0) {
            low = Math.min(low, weight);
            high = Math.max(high, weight);
        }
    }

    /** Adds what was seen on other rows. */
    public void merge(WeightProfile other) {
        rows += other.rows;
        low = Math.min(low, other.low);
        high = Math.max(high, other.high);
    }

    /** All the cohort's rows, weighted or not. */
    public long rows() {
        return rows;
    }

    /** The largest magnitude. */
    public double peak() {
        return Math.max(0, Math.max(high, -low));
    }

    public boolean oneSigned() {
        return low > 0 || high < 0;
    }

    /** Whether all the weights that are not zero are the same. */
    boolean level() {
        return low == high;
    }
}
