package org.larkspur.gate;

import org.larkspur.kernels.gram.TermSummary;

/**
 * {@link Rules} 3, 4 and 5 for a {@link TermSummary}, which is cheap enough to keep for every cell of a table. It counts the
 * exceptions to a constant only to within a factor of two, and only bounds the mass outside the leading terms. So a cell
 * may fail here and pass as a {@link CellEvidence}; never the other way round.
 */
record TallyRules(Rules rules) {
    /** Room for the rounding in a bound. */
    private static final double SLACK = 1 + 1e-6;

    /** Whether a cell passes, given the tally of all its terms. */
    boolean passes(TermSummary all, long rows) {
        return varies(all, rows) && !rules.few(all.contributing()) && spread(all);
    }

    /** The cap for a tally of terms up to {@code peak}. Half a threshold of capped terms in the rest then settle rule 4. */
    static double capFor(double peak) {
        return 2 * Rules.LEAST_REST * peak;
    }

    /** Rule 4 alone, given the tally of all the terms. */
    boolean spread(TermSummary all) {
        int leading = rules.leadingRows();
        return !rules.dominated(all.twoLargest(), all.mass())
                && !rules.concentrated(all.largest(leading), all.massBeyond(leading), all.contributing());
    }

    /** Rule 5 alone, given the tally of all the terms. */
    boolean varies(TermSummary all, long rows) {
        long exceptions = exceptions(all, rows);
        return !rules.few(exceptions) || 2 * exceptions >= rows;
    }

    /** Whether rules 3 and 5 hold whatever the unseen rows are. */
    boolean surelyVaries(TermSummary seen, long rowsSeen) {
        return exceptions(seen, rowsSeen) >= rules.threshold();
    }

    /**
     * Whether rule 4 holds whatever the unseen rows are. Large unseen terms would add to the mass as well, so all that
     * counts is the mass known to lie outside the largest.
     *
     * @param twoLargest an upper bound on the two largest magnitudes among all the terms, added together
     * @param unseenPeak an upper bound on the mean magnitude of any two or more unseen terms
     * @param mass a lower bound on the mass of all the terms, from elsewhere
     */
    boolean surelySpread(TermSummary seen, double twoLargest, double unseenPeak, double mass) {
        double top = SLACK * twoLargest;
        double rest = Math.max(seen.mass() - seen.twoLargest(), mass - top);
        int count = rules.leadingRows();
        double leading = SLACK * Math.min(count * twoLargest / 2, seen.largest(count) + count * unseenPeak);
        return top > 0
                && !rules.dominated(top, top + rest)
                && !rules.concentrated(leading, Math.max(seen.massBeyond(count), mass - leading), Long.MAX_VALUE);
    }

    /** A lower bound on the rows that differ from any one value, zero or not. It is zero only for a constant. */
    private static long exceptions(TermSummary tally, long rows) {
        return Math.min(tally.contributing(), rows - tally.contributing() + tally.unequalPairs());
    }
}
