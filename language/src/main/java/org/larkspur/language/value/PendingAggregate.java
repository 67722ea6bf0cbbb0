package org.larkspur.language.value;

import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;

/** One distinct aggregate, shared by all the nodes that ask for it. */
final class PendingAggregate {
    final long cells;
    Matrix answer;
    LarkspurException refusal;

    /** Whether a rehearsal was given the real answer. */
    boolean foreknown;

    /** The round trip in which it was first wanted, counting from 1. */
    final int firstTrip;

    int lastTrip;
    int sweep;

    PendingAggregate(long cells, int firstTrip) {
        this.cells = cells;
        this.firstTrip = firstTrip;
    }
}
