package org.larkspur.kernels.ranges;

/**
 * The doubles from {@code low} to {@code high}. IEEE operations are monotone, so ends are computed with ordinary rounding,
 * and an exact value stays a point. Two NaNs are a value that is surely NaN.
 */
public record Range(double low, double high) {
    /** Any double at all, NaN too. */
    public static final Range ANYTHING = new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** A curved function is far from linear over a range of this relative width. */
    public static final double BENT = 0x1p-4;

    public static Range of(double value) {
        return new Range(value, value);
    }

    /** The least range with both values in it. */
    public static Range between(double one, double other) {
        return Double.isNaN(one) != Double.isNaN(other)
                ? ANYTHING
                : new Range(Math.min(one, other), Math.max(one, other));
    }

    static Range truth(boolean sure, boolean possible) {
        return new Range(sure ? 1 : 0, possible ? 1 : 0);
    }

    public Range with(double value) {
        return Double.isNaN(value) != isNaN() ? ANYTHING : new Range(Math.min(low, value), Math.max(high, value));
    }

    public Range with(Range other) {
        return with(other.low).with(other.high);
    }

    /** Whether engines may disagree. */
    public boolean isOpen() {
        return low < high;
    }

    public boolean isAnything() {
        return low == Double.NEGATIVE_INFINITY && high == Double.POSITIVE_INFINITY;
    }

    public boolean isNaN() {
        return Double.isNaN(low);
    }

    /** Whether some engines may have this value, and some another. */
    public boolean holds(double value) {
        return isOpen() && low <= value && value <= high;
    }

    public double width() {
        return isOpen() ? high - low : 0;
    }

    public double size() {
        return Math.max(Math.abs(low), Math.abs(high));
    }

    /** How far from the value it reaches. */
    public double radiusAbout(double value) {
        return !isOpen() ? 0 : Double.isFinite(value) ? Math.max(high - value, value - low) : Double.POSITIVE_INFINITY;
    }

    /** Whether it is so wide that it has hardly a digit. */
    public boolean isNoise() {
        return isOpen() && !(high - low < BENT * Math.min(Math.abs(low), Math.abs(high)));
    }

    boolean isUnbounded() {
        return isOpen() && !(size() < Double.POSITIVE_INFINITY);
    }

    public boolean isSurelyTrue() {
        return !(low <= 0 && high >= 0);
    }

    public boolean isPossiblyTrue() {
        return !(low == 0 && high == 0);
    }

    boolean meets(Range other) {
        return low <= other.high && other.low <= high;
    }

    /** Wider by a share of each end. No rounding error changes a sign. */
    public Range widened(double share) {
        return new Range(
                Double.isFinite(low) ? low - marginOf(low, share) : low,
                Double.isFinite(high) ? high + marginOf(high, share) : high);
    }

    private static double marginOf(double end, double share) {
        return end == 0 || share == 0 ? 0 : Math.max(share * Math.abs(end), Double.MIN_VALUE);
    }
}
