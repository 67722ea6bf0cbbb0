package org.larkspur.accuracy;

import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Rounding;

/**
 * A twin's rounding errors: one to two units in the last place of what was summed. Like real rounding they are a function
 * of the value, so a sum that is taken twice comes out the same, and a symmetric matrix stays symmetric. They never
 * vanish, and an even twin's go the other way from an odd twin's, so that one of a pair breaks a tie on each side.
 *
 * @param loudness how many times larger they are than that
 * @param salt tells the aggregates of a loud twin apart
 */
record Noise(int twin, double loudness, long salt) implements Rounding {
    /** Two different computations then end on the same double once in hundreds of times, and not once in five. */
    private static final double LOUD = 256;

    private static final double PLACE = Math.ulp(1.0);
    private static final int LAST_BITS = 10;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    static Noise soft(int twin) {
        return new Noise(twin, 1, 0);
    }

    static Noise loud(int twin) {
        return new Noise(twin, LOUD, 0);
    }

    @Override
    public double disturb(double value, double magnitude) {
        if (!Double.isFinite(magnitude)) {
            return value;
        }
        long bits = Double.doubleToRawLongBits(value);
        double size = 1 + Math.abs(mix(bits + salt + (twin + 1) * GOLDEN_RATIO) * 0x1p-63);
        // The last bits have no say in the direction, so that a value that is disturbed again does not go back.
        boolean up = mix((bits >>> LAST_BITS) + salt + (twin / 2 + 1) * GOLDEN_RATIO) < 0;
        return value + magnitude * PLACE * loudness * (up == (twin % 2 == 0) ? size : -size);
    }

    /** Twins' copies of a table are kept for each noise, so a table is salted only in what is read from it. */
    @Override
    public Rounding of(Fragment aggregate) {
        return loudness == 1 || aggregate instanceof Fragment.Moments
                ? this
                : new Noise(twin, loudness, aggregate.lineage().a());
    }

    private static long mix(long seed) {
        long bits = seed;
        for (int round = 0; round < 3; round++) {
            bits = (bits ^ (bits >>> 31)) * GOLDEN_RATIO;
        }
        return bits;
    }
}
