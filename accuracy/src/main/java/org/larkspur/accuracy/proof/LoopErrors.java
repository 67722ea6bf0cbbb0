package org.larkspur.accuracy.proof;

import org.larkspur.algebra.Matrix;
import org.larkspur.planner.loops.LogisticModel;

/** Hears of the points at which a loop asks for gradients and losses, and bounds the errors of the replies. */
public abstract sealed class LoopErrors permits Recognition, DescentBound {
    /** The roundings of one turn of the usual spellings are far fewer. Each adds to the work of all later ones. */
    static final int MOST_SOURCES_IN_A_TURN = 32;

    final ErrorSources sources = new ErrorSources(this instanceof DescentBound);

    /**
     * Coefficients that the script has sent to the sites.
     *
     * @param number counts the distinct points of a run, from 0
     * @param radius bounds the error's length
     */
    record Point(int number, Matrix value, LinearError error, double radius) {}

    public int turns() {
        return sources.turns();
    }

    /** Hears of each form of the model before its first point. */
    void describe(LogisticModel model, RowErrors errors) {}

    /** Begins a turn, and returns how far its gradient may be from that of the exact run. */
    abstract double gradientAt(Point point);

    abstract double lossAt(Point point);

    /** A bound on the error's length that rests on the loop's stability. It may be infinite. */
    abstract double radiusOf(LinearError error);
}
