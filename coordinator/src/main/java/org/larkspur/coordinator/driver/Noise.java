package org.larkspur.coordinator.driver;

import org.larkspur.language.Rounding;

/**
 * A twin's rounding errors: up to two units in the last place of what was summed. Like real rounding they are a
 * function of the value, so a sum that is taken twice comes out the same, and a symmetric matrix stays symmetric.
 */
record Noise(int twin) implements Rounding {
    private static final double LARGEST = 2 * Math.ulp(1.0);
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    @Override
    public double disturb(double value, double magnitude) {
        if (!Double.isFinite(magnitude)) {
            return value;
        }
        long bits = Double.doubleToRawLongBits(value) + (twin + 1) * GOLDEN_RATIO;
        for (int round = 0; round < 3; round++) {
            bits = (bits ^ (bits >>> 31)) * GOLDEN_RATIO;
        }
        return value + magnitude * LARGEST * (bits * 0x1p-63);
    }
}
