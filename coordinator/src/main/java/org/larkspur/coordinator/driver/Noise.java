package org.larkspur.coordinator.driver;

import java.util.SplittableRandom;
import org.larkspur.language.Rounding;

/** A twin's rounding errors: a few units in the last place of what was summed. Seeded, so that a verdict repeats. */
final class Noise implements Rounding {
    private static final double LARGEST = 2 * Math.ulp(1.0);

    private final SplittableRandom random;

    Noise(int twin) {
        random = new SplittableRandom(twin);
    }

    @Override
    public double disturb(double value, double magnitude) {
        return Double.isFinite(magnitude) ? value + magnitude * LARGEST * (2 * random.nextDouble() - 1) : value;
    }
}
