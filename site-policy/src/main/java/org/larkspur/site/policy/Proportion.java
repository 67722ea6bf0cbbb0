package org.larkspur.site.policy;

/**
 * Counts the rows in which one number is not the usual multiple of another. If the fee is 2% of the principal in all loans but one,
 * the two sums give that loan's discount.
 */
final class Proportion {
    /** An amount of at least this size may have been rounded to cents. So may a smaller one that is in whole cents. */
    private static final double LEAST_ROUNDED = 10;

    /** The largest row that was in proportion, or the last row until two agree. */
    private double usual;

    private double usualOther;
    private long agreeing;
    private long differing;

    void add(double value, double other) {
        if (!(Math.abs(value * other) > 0 && Double.isFinite(value * other))) {
            differing += Double.compare(value + 0.0, other + 0.0) == 0 ? 0 : 1;
            return;
        }
        boolean agrees =
                Math.abs(value * usualOther - usual * other) <= slackOf(value, usualOther) + slackOf(usual, other);
        differing += agrees ? 0 : 1;
        agreeing += agrees && usual != 0 && value != usual && other != usualOther ? 1 : 0;
        if (agreeing == 0 || (agrees && Math.abs(value) > Math.abs(usual))) {
            usual = value;
            usualOther = other;
        }
    }

    long differing() {
        return differing;
    }

    /** Whether the rows in proportion outnumber the others. */
    boolean isUsual() {
        return agreeing > differing;
    }

    /** How far rounding can move the product. */
    private static double slackOf(double one, double other) {
        return Math.abs(one) * roundingOf(other) + Math.abs(other) * roundingOf(one);
    }

    private static double roundingOf(double value) {
        boolean mayBeRounded = Math.abs(value) >= LEAST_ROUNDED || Math.rint(100 * value) / 100 == value;
        return (mayBeRounded ? 0.005 : 0) + 1e-9 * Math.abs(value);
    }
}
