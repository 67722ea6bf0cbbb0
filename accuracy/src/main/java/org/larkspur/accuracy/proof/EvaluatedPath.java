package org.larkspur.accuracy.proof;

import org.larkspur.algebra.Matrix;

/** Where the sites evaluated each point that a run asks for, by its number, and what they found. */
public interface EvaluatedPath {
    /** The evaluated point less the one asked for. */
    double[] gap(int point, Matrix asked);

    /** The total length of the vectors that the sites added up to make the point. */
    double reach(int point);

    double[] gradient(int point);

    /** How far the probability that a site used for a row may be from the one that it computed. */
    double misfit();

    /** Between the points of two turns in a row. */
    SlopeChange drift(int from, int to);

    /**
     * Bounds on how much the rows' slopes changed, each weighted by its row's weight and squared length.
     *
     * @param rises counts only what is beyond {@link DescentBound#steadyRatio}
     */
    record SlopeChange(double rises, double falls) {
        public static final SlopeChange NONE = new SlopeChange(0, 0);
    }
}
