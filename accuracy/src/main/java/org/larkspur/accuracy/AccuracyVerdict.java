package org.larkspur.accuracy;

import java.util.List;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Progress;
import org.larkspur.planner.Forcing;

/** Whether a script's result may be returned. */
public sealed interface AccuracyVerdict {
    /** @param estimatedErrors a {@link RelativeError} for each output, in order */
    record Vouched(Progress.Finished result, List<Double> estimatedErrors) implements AccuracyVerdict {
        /** With only the digits that rounding does not decide. */
        public List<String> printed() {
            return result.lines().stream().map(ShownDigits::of).toList();
        }

        double largestError() {
            return estimatedErrors.stream().reduce(0.0, Math::max);
        }
    }

    /** @param reordered whether the plan changed the order of operations, so that the script as written may do better */
    record Unstable(LarkspurException reason, boolean reordered) implements AccuracyVerdict {}

    /** Nothing speaks against the result, but a part of the check could not be made. It holds no result, so none is returned. */
    record Unchecked(LarkspurException reason) implements AccuracyVerdict {}

    /** The data broke a premise of the plan's rewrites, so the script must be planned under this forcing and run again. */
    record Replan(Forcing forcing) implements AccuracyVerdict {}
}
