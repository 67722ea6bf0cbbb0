package org.larkspur.algebra;

import java.util.function.IntToDoubleFunction;

/**
 * The magnitudes within which multiplications can be regrouped. Five factors of this range have a product that neither
 * overflows nor underflows, so in whatever order they are taken only the last bits differ. Every rewrite that moves a
 * factor is guarded by it: see {@code docs/rewrites.md}.
 */
public final class SafeRange {
    public static final double LARGEST = 0x1p200;
    public static final double SMALLEST = 0x1p-200;

    /** A sum that keeps less than this share of its terms has lost digits that another order would not lose alike. */
    private static final double LEAST_REMAINDER = 0x1p-16;

    private SafeRange() {}

    /** False for NaN and the infinities, and true for zero. */
    public static boolean contains(double value) {
        return value == 0 || (Math.abs(value) >= SMALLEST && Math.abs(value) <= LARGEST);
    }

    public static boolean containsAll(Matrix cells) {
        for (double cell : cells.values()) {
            if (!contains(cell)) {
                return false;
            }
        }
        return true;
    }

    /** Of a dot product whose terms' magnitudes overflow: whether its factors are finite, and its terms have both signs. */
    public static boolean overflowsEitherWay(int count, IntToDoubleFunction left, IntToDoubleFunction right) {
        boolean up = false;
        boolean down = false;
        for (int i = 0; i < count; i++) {
            double x = left.applyAsDouble(i);
            double y = right.applyAsDouble(i);
            if (!Double.isFinite(x) || !Double.isFinite(y)) {
                return false;
            }
            up |= x * y > LARGEST;
            down |= x * y < -LARGEST;
        }
        return up && down;
    }

    /** What another order may make of such a sum, whose partial sums can overflow one way, both ways or not at all. */
    public static double otherOverflow(double sum) {
        return Double.isNaN(sum) ? Double.POSITIVE_INFINITY : Double.NaN;
    }

    /** Whether next to nothing is left of terms whose magnitudes add up to {@code mass}. */
    public static boolean cancels(double sum, double mass) {
        return Math.abs(sum) < LEAST_REMAINDER * mass;
    }
}
