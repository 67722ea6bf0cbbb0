package org.larkspur.accuracy.proof;

import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SolverRanges;
import org.larkspur.kernels.ranges.SumRanges;

/** Euclidean lengths, in which all of the proof's radii are measured. */
public final class Norms {
    /** One unit in the last place, relative to the value. */
    static final double PLACE = 0x1p-52;

    /** What a long sum is taken to be good to, relative to its terms. */
    static final double OF_A_SUM = SumRanges.MOST_PLACES * PLACE;

    private Norms() {}

    public static double of(double[] cells) {
        double squares = 0;
        for (double cell : cells) {
            squares += cell * cell;
        }
        return squares > 0x1p-900 && squares < 0x1p900 ? Math.sqrt(squares) : SolverRanges.norm(cells);
    }

    /** The radius of the ball around the cells' full ranges. */
    static double ofRanges(RangedMatrix value) {
        return value.isExact() ? 0 : of(value.radii(value.full()).values());
    }

    static double largest(double[] cells) {
        double largest = 0;
        for (double cell : cells) {
            largest = Math.max(largest, Math.abs(cell));
        }
        return largest;
    }
}
