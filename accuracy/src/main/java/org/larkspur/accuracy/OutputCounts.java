package org.larkspur.accuracy;

import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Progress;

/** Compares the whole numbers in outputs one by one. A count or a sign beside a large sum is lost in the output's norm. */
final class OutputCounts {
    private static final String DECIDES = "rounding alone changes a number in output '";

    private OutputCounts() {}

    static boolean isRefusal(LarkspurException failure) {
        return failure.getMessage().startsWith(DECIDES);
    }

    /** @param other the end of a perturbed run, whose outputs have passed as wholes */
    static void requireSame(Progress.Finished own, Progress.Finished other, double tolerance) {
        own.outputs()
                .forEach(output -> other.outputs().stream()
                        .filter(theirs -> theirs.name().equals(output.name()))
                        .forEach(theirs -> requireSame(output, theirs.value().values(), tolerance)));
    }

    private static void requireSame(Progress.Output output, double[] theirs, double tolerance) {
        double[] cells = output.value().values();
        for (int i = 0; i < cells.length; i++) {
            if (Math.abs(cells[i] - theirs[i]) > tolerance * Math.abs(cells[i])
                    && cells[i] == Math.rint(cells[i])
                    && theirs[i] == Math.rint(theirs[i])) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        DECIDES + output.name() + "', such as a count or a sign",
                        "Compare with a margin, or put a threshold between two possible values.",
                        output.line());
            }
        }
    }
}
