package org.larkspur.gate.joint;

import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire.Outline;

/**
 * On what condition a site vouches for one cell of a product, as a byte. Either site's word is enough, so of two the lower
 * holds. At 1 the two columns must share no rows or the threshold's, and each step up asks for a quarter more.
 */
final class CellCondition {
    static final byte NONE = 0;

    /** The columns surely share rows, and no number of them would rule out that a few dominate. A {@link BulkOverlap} may. */
    static final byte HOPELESS = 100;

    static final byte NO_SHARED_ROWS = 101;

    private static final double GROWTH = 1.25;

    private CellCondition() {}

    /** A site sees its own column finely, so it can certify a dense one against a sparse one of the peer's. */
    static byte of(MagnitudeBound own, Outline.Column peers, Rules rules, long all) {
        MagnitudeBound theirs = MagnitudeBound.outline(
                peers.getRowsList().stream().mapToLong(Long::longValue).toArray());
        if (own.nonZero() == 0 || peers.getSupport() < 0 || theirs.certifies(own, rules, all)) {
            return NONE;
        }
        long most = Math.min(own.nonZero(), peers.getMostRows());
        for (byte condition = 1; condition < HOPELESS && leastShared(condition, rules, all) <= most; condition++) {
            long shared = leastShared(condition, rules, all);
            long both = own.nonZero() + peers.getMostRows();
            if (theirs.spreads(own, rules, Math.min(all, both - shared))
                    && hasRest(own, theirs, rules, all, both, shared)) {
                return condition;
            }
        }
        return own.nonZero() + theirs.nonZero() > all ? HOPELESS : NO_SHARED_ROWS;
    }

    /**
     * Rule 4 asks more of the rest as it gains rows, so every overlap from {@code shared} up is tried, a range at a time.
     *
     * @param both the two columns' rows that are not zero, added together, or an upper bound
     */
    private static boolean hasRest(
            MagnitudeBound own, MagnitudeBound theirs, Rules rules, long all, long both, long shared) {
        for (long least = shared; !theirs.hasRest(own, rules, Math.min(all, both - least), all); ) {
            long next = 2 * least - rules.leadingRows();
            if (!theirs.hasRest(own, rules, Math.min(all, both - least), next - 1)) {
                return false;
            } else if (next > all) {
                break;
            }
            least = next;
        }
        return true;
    }

    /** The fewest rows that the columns may share, if they share any. */
    static long leastShared(byte condition, Rules rules, long all) {
        double rows = rules.threshold() * StrictMath.pow(GROWTH, condition - 1);
        return condition < HOPELESS ? Math.min(all + 1, (long) rows) : all + 1;
    }
}
