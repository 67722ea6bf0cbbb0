package org.larkspur.gate.joint;

import java.util.function.ToDoubleFunction;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.masked.SecretCountShape;

/**
 * What a site cannot certify of a joined sum by itself: that a set of its own rows shares enough with one of the peer's. A row may
 * belong to a set in part, and then counts with the product of its two parts.
 *
 * @param own how far the reader's row belongs to this site's set. Anything from 1 up is wholly
 * @param peersSet a step of the peer's {@link CurveFloor}, to which a row belongs by its factor over that height, or {@link #RARE_SCORES}
 */
record Doubt(ToDoubleFunction<ScoreReader> own, int peersSet, long leastRows, boolean mayBeNone) {
    /** The rows whose part of the score is none of the {@link CommonScores}. */
    static final int RARE_SCORES = CurveFloor.STEPS - 1;

    /** Each floor understates its rows' factors, so a count is tried even if the floors promise only this share of what it needs. */
    private static final double LEAST_PROMISE = 0.4;

    /** A set takes in the rows down to so many steps under its own. */
    private static final int STEPS_OF_A_SET = Integer.numberOfTrailingZeros(SecretCountShape.GRADES);

    /**
     * Rule 4 for a cell that fails in the worst order of the rows. Each term is at least this site's factor times the peer's. Both are
     * capped, so that no row adds more than the caps' product, at the steps at which unrelated factors would pass most easily.
     *
     * @param twoLargest an upper bound on the sum of so many terms, as {@code leading} is for rule 4's other test
     * @throws Declined if unrelated factors would not pass either
     */
    static Doubt ofCell(
            ToDoubleFunction<ScoreReader> factor,
            MagnitudeBound own,
            MagnitudeBound peers,
            double twoLargest,
            double leading,
            Rules rules,
            long all) {
        Doubt best = null;
        double bestPromise = LEAST_PROMISE;
        for (int k = 0; k < CurveFloor.STEPS - 1; k++) {
            for (int l = 0; l < CurveFloor.STEPS - 1; l++) {
                long needed = BulkOverlap.rowsNeeded(Math.scalb(1.0, -k - l), twoLargest, leading, rules, all);
                double promise = sizeOfSet(own, k) * sizeOfSet(peers, l) / (double) all / (double) needed;
                if (needed <= all && promise > bestPromise) {
                    int step = k;
                    best = new Doubt(row -> Math.scalb(factor.applyAsDouble(row), step), l, needed, false);
                    bestPromise = promise;
                }
            }
        }
        if (best == null) {
            throw Declined.because(Refusal.UNCERTIFIED_SUM);
        }
        return best;
    }

    /** All that the peer is told of it. */
    PeerWire.Doubts.Doubt told() {
        return PeerWire.Doubts.Doubt.newBuilder()
                .setSet(peersSet)
                .setLeastRows(leastRows)
                .setMayBeNone(mayBeNone)
                .build();
    }

    private static double sizeOfSet(MagnitudeBound floor, int step) {
        double size = (double) floor.rows()[step];
        for (int lower = step + 1; lower <= Math.min(step + STEPS_OF_A_SET, CurveFloor.STEPS - 2); lower++) {
            size += Math.scalb((double) (floor.rows()[lower] - floor.rows()[lower - 1]), step - lower);
        }
        return size;
    }
}
