package org.larkspur.language;

import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.ranges.RangedMatrix;

/** Stands at the edges of a run that carries a range beside every central value: towards the sites, and the outputs. */
public interface RangeObserver {
    /** Where an aggregate stands towards the script's loops. */
    record Place(int line, boolean inLoop, boolean restsOnLoop) {}

    /**
     * Whether the ranges are to prove the result by themselves. They are then not cut back in loops, and the run fails if it
     * makes a size, a parameter or a name of a rounded value, which would leave its range behind.
     */
    boolean proves();

    /** Hears of each value that goes into a recipe for the sites. */
    void broadcasts(RangedMatrix value);

    RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place);

    /** Hears of each output when the script ends. */
    void writes(Progress.Output output, RangedMatrix value);
}
