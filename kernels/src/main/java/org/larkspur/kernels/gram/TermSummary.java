package org.larkspur.kernels.gram;

/**
 * What has been seen of the terms of one sum.
 *
 * @param contributing the terms that are not zero
 * @param mass the sum of the terms' magnitudes
 * @param twoLargest the two largest magnitudes, added together
 * @param second the second largest magnitude
 * @param cap a magnitude that was chosen before any term was seen
 * @param cappedMass the sum of the magnitudes, each cut down to {@code cap}
 * @param unequalPairs so many disjoint pairs of contributing terms differ, so at least that many terms differ from any
 *     one value. It is zero only if all the contributing terms are equal.
 */
public record TermSummary(
        long contributing,
        double mass,
        double twoLargest,
        double second,
        double cap,
        double cappedMass,
        long unequalPairs) {
    /** So many terms of one. */
    public static TermSummary ofOnes(long count) {
        return new TermSummary(count, count, Math.min(count, 2), count > 1 ? 1 : 0, 1, count, 0);
    }

    /** An upper bound on the sum of so many largest magnitudes. */
    public double largest(int count) {
        return Math.min(mass, twoLargest + Math.max(0, count - 2) * second);
    }

    /** A lower bound on the sum of the magnitudes without so many largest. */
    public double massBeyond(int count) {
        return Math.max(mass - largest(count), cappedMass - count * cap);
    }

    /** The shape alone, so that no value can stray into a log. */
    @Override
    public String toString() {
        return "Tally";
    }
}
