package org.larkspur.kernels.gram;

/**
 * What has been seen of the terms of one sum.
 *
 * @param contributing the terms that are not zero
 * @param mass the sum of the terms' magnitudes
 * @param twoLargest the two largest magnitudes, added together
 * @param unequalPairs so many disjoint pairs of contributing terms differ, so at least that many terms differ from any
 *     one value. It is zero only if all the contributing terms are equal.
 */
public record TermSummary(long contributing, double mass, double twoLargest, long unequalPairs) {
    public static final TermSummary EMPTY = new TermSummary(0, 0, 0, 0);

    /** The shape alone, so that no value can stray into a log. */
    @Override
    public String toString() {
        return "Tally";
    }
}
