package org.larkspur.language;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.ranges.RangedMatrix;

/** Stands at the edges of a run that carries a range beside every central value: towards the sites, and the outputs. */
public interface RangeObserver {
    /**
     * Where an aggregate stands towards the script's loops.
     *
     * @param restsOnLoop whether it is in a loop, and rests on a rounded value from an earlier turn of that
     */
    record Place(int line, boolean inLoop, boolean restsOnLoop) {}

    /**
     * Whether the ranges are to prove the result by themselves. They are then not cut back in loops, and the run fails if it
     * makes a size, a parameter or a name of a rounded value, which would leave its range behind.
     */
    boolean proves();

    /** Whether samples of the errors go with the ranges, to narrow those in which errors cancel. That takes ten times as long. */
    default boolean relatesErrors() {
        return false;
    }

    /** Whether the run may be compared with one that takes another arm of a branch, and so needs its {@link Operands}. */
    default boolean comparesArms() {
        return true;
    }

    /** Hears of each value that goes into a recipe for the sites, and of the samples of its errors, if there are any. */
    void broadcasts(RangedMatrix value, Optional<Matrix> errors);

    /** Hears next of such a value if a zero in it may have the other sign in another engine. A proof ends by itself at one. */
    default void broadcastsLooseZero(Matrix value) {}

    /**
     * One central operator, once its result is known.
     *
     * @param operator a {@code BinaryOp} or {@code UnaryOp} if it is one, and empty if it only moves, drops or repeats cells
     * @param inputs those that are matrices
     */
    record Operation(Optional<Object> operator, List<RangedMatrix> inputs, Matrix result) {}

    /** The result's ranges. An observer that knows how errors are related may give narrower ones than those by cells. */
    default RangedMatrix computes(Supplier<Operation> operation, Supplier<RangedMatrix> byCells) {
        return byCells.get();
    }

    /** What the perturbed runs had in place of a loop's result. See {@link Rounding#leavesLoop}. */
    default List<Matrix> counterparts(Rounding.LoopStep step, Matrix value) {
        return List.of();
    }

    RangedMatrix aggregate(Fragment aggregate, Matrix answer, Place place);

    /** Hears of each output when the script ends. */
    void writes(Progress.Output output, RangedMatrix value);
}
