package org.larkspur.language.value;

import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;

/** One distinct aggregate, shared by all the nodes that ask for it. */
final class Question {
    final long cells;
    Matrix answer;
    LarkspurException refusal;

    int lastTrip;
    int sweep;

    Question(long cells) {
        this.cells = cells;
    }
}
