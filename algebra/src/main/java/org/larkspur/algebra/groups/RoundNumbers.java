package org.larkspur.algebra.groups;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * All edges lie on one binary search tree, in which each number divides the range between two rounder ones: 0 is the root, 50
 * divides (0, 100], 70 divides (50, 100], and 75 divides (70, 80]. So sites that choose their edges alone still share them.
 */
public final class RoundNumbers {
    /** No edge is greater in size, and none but 0 is less. */
    public static final double LARGEST = 1e17;

    private static final double SMALLEST = 1e-17;
    /** Beyond so many digits, values may differ by rounding alone. Only whole numbers are parted there. */
    private static final int DIGITS = 12;
    /** Of a decade's digits, each comes before those whose ranges lie within its own. */
    private static final int[] BY_ROUNDNESS = {5, 2, 7, 1, 3, 6, 8, 4, 9};

    private RoundNumbers() {}

    /** The roundest number strictly between the two, which divides that range if it is one of the tree's. NaN if there is none. */
    public static double between(double low, double high) {
        if (!(low < high)) {
            return Double.NaN;
        }
        if (low < 0 && high > 0) {
            return 0;
        }
        if (high <= 0) {
            return -between(-high, -low);
        }
        double from = Math.max(low, SMALLEST / 2);
        double to = Math.min(high, 1.5 * LARGEST);
        if (!(from < to)) {
            return Double.NaN;
        }
        BigDecimal start = BigDecimal.valueOf(from);
        int first = (int) Math.floor(Math.log10(to)) + 1;
        for (int power = first; power >= -17 && (power >= 0 || power >= first - DIGITS); power--) {
            double found = roundestMultiple(start, power, from, to);
            if (!Double.isNaN(found)) {
                return found;
            }
        }
        return Double.NaN;
    }

    /** The roundest number from {@code low} to {@code high}, both included. */
    public static double within(double low, double high) {
        double found = low == high ? low : between(Math.nextDown(low), Math.nextUp(high));
        return Double.isNaN(found) ? low : found + 0.0;
    }

    private static double roundestMultiple(BigDecimal start, int power, double from, double to) {
        BigDecimal tens = start.setScale(-power - 1, RoundingMode.FLOOR);
        for (int digit : BY_ROUNDNESS) {
            double candidate = tens.add(BigDecimal.valueOf(digit, -power)).doubleValue();
            if (candidate > from && candidate < to && candidate <= LARGEST) {
                return candidate;
            }
        }
        return Double.NaN;
    }
}
