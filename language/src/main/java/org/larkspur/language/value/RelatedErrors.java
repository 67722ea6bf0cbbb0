package org.larkspur.language.value;

import java.util.Arrays;
import java.util.function.Function;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SampledRanges;
import org.larkspur.kernels.ranges.SumRanges;

/** Takes {@link SampledRanges} through a central operator. */
final class RelatedErrors {
    private static final Matrix LONG_SUM = Matrix.scalar(SumRanges.MOST_PLACES * Math.ulp(1.0));

    private RelatedErrors() {}

    /**
     * @param ranges of the result, by the rule
     * @param inputs null for one that is no matrix
     * @param step the operator on other inputs
     */
    static SampledRanges after(
            RangedMatrix ranges,
            RangeRule rule,
            SampledRanges[] inputs,
            Function<RangedMatrix[], RangeRule.Step> step,
            long seed) {
        boolean solves = rule instanceof RangeRule.OfSolver;
        RangedMatrix[] points = Arrays.stream(inputs)
                .map(input ->
                        input == null ? null : RangedMatrix.exact(input.ranges().value()))
                .toArray(RangedMatrix[]::new);
        try {
            Matrix own = solves
                    ? Cellwise.zip(BinaryOp.MULTIPLY, ranges.sizes(), LONG_SUM)
                    : radiiOf(rule.of(step.apply(points)));
            return SampledRanges.after(
                    ranges,
                    own,
                    sample -> step.apply(moved(inputs, sample, solves, seed)).rerun(),
                    seed);
        } catch (LarkspurException failure) {
            if (failure.code() == ErrorCode.CANCELLED || failure.code() == ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            return SampledRanges.unrelated(ranges, seed);
        }
    }

    private static Matrix radiiOf(RangedMatrix ranges) {
        return ranges.radii(ranges.full());
    }

    private static RangedMatrix[] moved(SampledRanges[] inputs, int sample, boolean solves, long seed) {
        RangedMatrix[] moved = new RangedMatrix[inputs.length];
        for (int i = 0; i < moved.length; i++) {
            if (inputs[i] != null) {
                moved[i] = RangedMatrix.exact(
                        solves ? inputs[i].sampleForSolver(sample, seed + i + 1) : inputs[i].sample(sample));
            }
        }
        return moved;
    }
}
