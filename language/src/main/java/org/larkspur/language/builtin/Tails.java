package org.larkspur.language.builtin;

/** A continuous distribution. Each tail is computed directly, since one less the other would lose the digits of a small p-value. */
interface Tails {
    /** The probability below a finite {@code x}, or else above it. */
    double probability(double x, boolean lower);

    /** The point with this probability, which is at most a half, below it, or else above it. */
    double quantile(double tail, boolean lower);
}
