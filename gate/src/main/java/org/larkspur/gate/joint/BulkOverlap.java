package org.larkspur.gate.joint;

import java.util.Optional;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire.Outline;

/**
 * A way to certify a cell that fails in the worst order of the rows, as that of a cohort with a long-tailed column does: each column's
 * rows that reach some step of its outline are a set, and the two sets must share so many rows. Those rows' terms alone then pass rule 4.
 */
record BulkOverlap(int callerStep, int hostStep, long leastShared) {
    /** The steps at which unrelated columns would pass most easily. Empty if they would not pass at any, so that no count is wasted. */
    static Optional<BulkOverlap> of(Outline.Column callers, Outline.Column hosts, Rules rules, long all) {
        Optional<BulkOverlap> best = Optional.empty();
        double bestMargin = 1;
        for (int k = 0; k < MagnitudeBound.OUTLINE_STEPS - 1; k++) {
            for (int l = 0; l < MagnitudeBound.OUTLINE_STEPS - 1; l++) {
                long needed = rowsNeeded(Math.scalb(1.0, -k - l), 2, rules.leadingRows(), rules, all);
                double margin =
                        (double) callers.getRows(k) * (double) hosts.getRows(l) / (double) all / (double) needed;
                if (margin > bestMargin) {
                    best = Optional.of(new BulkOverlap(k, l, needed));
                    bestMargin = margin;
                }
            }
        }
        return best;
    }

    /**
     * @param height what each of them adds at least, in a unit that no term exceeds
     * @param twoLargest an upper bound on the sum of so many terms, as {@code leading} is for rule 4's other test
     */
    static long rowsNeeded(double height, double twoLargest, double leading, Rules rules, long all) {
        long rows = rules.threshold();
        while (rows <= all
                && (rules.dominated(twoLargest, twoLargest + (double) (rows - 2) * height)
                        || rules.concentrated(leading, (double) (rows - rules.leadingRows()) * height, all))) {
            rows += Math.ceilDiv(rows, 8);
        }
        return rows;
    }
}
