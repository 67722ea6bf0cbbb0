package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.larkspur.kernels.path.PathShape;

/**
 * What the gate must know of the places in a row of a path's batch. The arrays and sets are for reading only.
 *
 * @param designWidth the design's columns lie before this place, and from it on come only implied columns
 * @param implied places whose sums do not leave, but follow from those that do: the unshifted copies of computed columns
 * @param constant places that hold a number of the script's own
 * @param origins for each place of the stride, what it holds where the dataset's own cell is zero. Where that is not zero the
 *     column is shifted, and is judged both as it is and less its origin
 * @param reaches likewise, the greatest magnitude that it holds in any row of the dataset, or infinity if that is not known
 * @param weighted whether the residuals are multiplied by anything
 */
public record PathColumns(
        PathShape shape,
        int designWidth,
        BitSet implied,
        BitSet constant,
        double[] origins,
        double[] reaches,
        boolean weighted) {
    BitSet judged() {
        BitSet places = new BitSet();
        Arrays.stream(shape.places()).forEach(places::set);
        places.or(implied);
        return places;
    }

    BitSet shifted() {
        BitSet places = new BitSet();
        IntStream.range(0, origins.length).filter(place -> origins[place] != 0).forEach(places::set);
        return places;
    }

    /** The answer's column of losses. The gradient's come before it, and the two of drifts after it. */
    int lossColumn() {
        return shape.places().length;
    }

    int cell(int point, int column) {
        return point * (lossColumn() + 3) + column;
    }
}
