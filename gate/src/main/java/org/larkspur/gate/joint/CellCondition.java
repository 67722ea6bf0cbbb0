package org.larkspur.gate.joint;

import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire.Outline;

/**
 * On what condition a site vouches for one cell of a product, as a byte. Either site's word is enough, so of two the lower
 * holds. At 1 the two columns must share no rows or the threshold's, and each step up asks for a quarter more.
 */
final class CellCondition {
    static final byte NONE = 0;

    /** The columns surely share rows, and no number of them would rule out that two dominate. */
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
            long either = own.nonZero() + peers.getMostRows() - leastShared(condition, rules, all);
            if (theirs.spreads(own, Math.min(all, either))) {
                return condition;
            }
        }
        return own.nonZero() + theirs.nonZero() > all ? HOPELESS : NO_SHARED_ROWS;
    }

    /** The fewest rows that the columns may share, if they share any. */
    static long leastShared(byte condition, Rules rules, long all) {
        double rows = rules.threshold() * StrictMath.pow(GROWTH, condition - 1);
        return condition < HOPELESS ? Math.min(all + 1, (long) rows) : all + 1;
    }
}
