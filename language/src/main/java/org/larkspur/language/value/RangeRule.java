package org.larkspur.language.value;

import java.util.function.Function;
import java.util.function.Supplier;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/** Gives the ranges of a central operator's result. An operator that names no rule is taken to be one that {@link #MOVES} cells. */
@FunctionalInterface
public interface RangeRule {
    /** For a step that rounds nothing, or rounds alike everywhere, and only rises or only falls with its inputs. */
    RangeRule MONOTONE = step -> {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(step.result());
        RangedMatrix.Ends full = step.onEnds(RangedMatrix::full);
        RangedMatrix.Ends kink = step.onEnds(RangedMatrix::kink);
        for (int cell = 0; cell < full.low().length && !full.arePoints(); cell++) {
            Range range = Range.between(full.low()[cell], full.high()[cell]);
            ranges.full(cell, range);
            ranges.kink(
                    cell,
                    Double.isInfinite(range.width()) ? range : Range.between(kink.low()[cell], kink.high()[cell]));
        }
        return ranges.build();
    };

    /** For a step that only moves, drops or repeats cells. They keep their names. */
    RangeRule MOVES = step -> {
        RangedMatrix ranges = MONOTONE.of(step);
        return ranges.isExact() ? ranges : ranges.withNames(step.onNames());
    };

    RangedMatrix of(Step step);

    /** The rule of a solver, which is exact for inputs a few places away. So its cells' errors are related. */
    interface OfSolver extends RangeRule {}

    /**
     * A rule that holds every result of finite operands, in any engine. The others are estimates, or take one order of operations
     * for granted, and are good only for refusing.
     */
    interface Bounding extends RangeRule {}

    /** One operator, once its result is known. */
    interface Step {
        Matrix result();

        RangedMatrix input(int index);

        /** The operator's result on the values of these inputs. */
        Matrix rerun();

        /** The results of the same operator on all its inputs' low ends, and on all their high ends. */
        RangedMatrix.Ends onEnds(Function<RangedMatrix, RangedMatrix.Ends> which);

        /** Likewise on their cells' names. */
        double[] onNames();
    }

    /**
     * A recipe, and the rule that goes with it.
     *
     * @param operator tells it from other operators on the same inputs. Two results are one value if all of that is equal.
     */
    record Ruled(Supplier<Matrix> recipe, RangeRule rule, Object operator) implements Supplier<Matrix> {
        @Override
        public Matrix get() {
            return recipe.get();
        }
    }

    /** The recipe, for a graph, with this rule. */
    default Supplier<Matrix> beside(Object operator, Supplier<Matrix> recipe) {
        return new Ruled(recipe, this, operator);
    }
}
