package org.larkspur.accuracy.tables;

import java.util.SplittableRandom;

/**
 * Which errors a perturbed run has.
 *
 * @param number an odd one errs to the other side from the even one before it, and exactly so if both are amplified
 * @param amplification how many times those of rounding they are
 */
public record Draw(int number, double amplification) {
    boolean isAmplified() {
        return amplification > 1;
    }

    /** From 1 to 2. Like real rounding it is a function of the value. */
    double sizeFor(double value) {
        return new SplittableRandom(Double.doubleToLongBits(value) + (isAmplified() ? number / 2 : number))
                .nextDouble(1, 2);
    }

    int side() {
        return number % 2 == 0 ? 1 : -1;
    }
}
