package org.larkspur.accuracy.tables;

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

    int side() {
        return number % 2 == 0 ? 1 : -1;
    }
}
