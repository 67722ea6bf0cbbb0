package org.larkspur.accuracy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.accuracy.ShownNumbers.Shown;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Progress;

/**
 * Compares the numbers that no output's norm vouches for: printed ones, and small cells. Many of them are residuals, which are
 * meant to be only rounding. So a job is refused only if a run with errors of their real size has another count, sign or truth
 * value there, or other digits in a script whose printed text is all its result.
 */
final class SingleNumbers {
    private static final String DECIDES = "rounding alone changes a number ";

    /** So many last places of the largest aggregate may be left of what should be zero. */
    private static final double RESIDUAL = 0x1p16;

    /** What is left is a whole number only if its terms were so large that their last place is one. */
    private static final double WHOLE_RESIDUAL = 16;

    /** A number that moves by this share has hardly a digit. */
    private static final double NO_DIGITS = 0x1p-10;

    /** Two numbers that are nearly equal may be shown one apart in their last digit, but not two. */
    private static final double PLACES_APART = 1.5;

    private final Progress.Finished own;
    private final double tolerance;
    private final double lastPlace;

    SingleNumbers(Progress.Finished own, double tolerance, double largestAggregate) {
        this.own = own;
        this.tolerance = tolerance;
        this.lastPlace = Math.ulp(largestAggregate);
    }

    static boolean isRefusal(LarkspurException failure) {
        return failure.getMessage().startsWith(DECIDES);
    }

    /** @param other the end of a perturbed run, whose outputs have passed as wholes */
    void requireSameIn(Progress.Finished other) {
        // Whoever accepts fewer digits of a table has accepted that its counts differ.
        if (tolerance <= Drift.PLAIN_ROUNDING) {
            own.outputs()
                    .forEach(output -> other.outputs().stream()
                            .filter(theirs -> theirs.name().equals(output.name()))
                            .forEach(theirs ->
                                    requireSameCounts(output, theirs.value().values())));
        }
        Map<Integer, List<Progress.Figures>> theirs = byLine(other);
        byLine(own).forEach((line, printed) -> {
            List<Progress.Figures> others = theirs.getOrDefault(line, List.of());
            if (others.size() == printed.size()
                    && IntStream.range(0, printed.size())
                            .anyMatch(i ->
                                    differ(printed.get(i).text(), others.get(i).text()))) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        DECIDES + "that is printed here",
                        "Compare with a margin, or put a threshold between two possible values. Print fewer digits with a "
                                + "format, or accept more with 'tolerance'.",
                        line);
            }
        });
    }

    private static Map<Integer, List<Progress.Figures>> byLine(Progress.Finished result) {
        return result.figures().stream()
                .collect(Collectors.groupingBy(Progress.Figures::line, TreeMap::new, Collectors.toList()));
    }

    private void requireSameCounts(Progress.Output output, double[] theirs) {
        double[] cells = output.value().values();
        double place = Math.max(lastPlace, Math.ulp(RelativeError.normOf(output.value())));
        for (int i = 0; i < cells.length; i++) {
            double apart = Math.abs(cells[i] - theirs[i]);
            if (apart > Math.max(WHOLE_RESIDUAL * place, tolerance * Math.abs(cells[i]))
                    && cells[i] == Math.rint(cells[i])
                    && theirs[i] == Math.rint(theirs[i])) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        DECIDES + "in output '" + output.name() + "', such as a count or a sign",
                        "Compare with a margin, or put a threshold between two possible values.",
                        output.line());
            }
        }
    }

    private boolean differ(String line, String other) {
        if (line.equals(other)) {
            return false;
        }
        ShownNumbers ours = ShownNumbers.in(line);
        ShownNumbers theirs = ShownNumbers.in(other);
        return ours.standLike(theirs)
                && IntStream.range(0, ours.numbers().size())
                        .anyMatch(i ->
                                differ(ours.numbers().get(i), theirs.numbers().get(i)));
    }

    private boolean differ(Shown ours, Shown theirs) {
        double apart = Math.abs(ours.value() - theirs.value());
        double size = Math.abs(ours.value());
        boolean whole = ours.isWhole() && theirs.isWhole();
        if (apart == 0 || Drift.coarse(apart) <= tolerance * Math.max(size, 1)) {
            return false;
        } else if (whole) {
            return apart > WHOLE_RESIDUAL * lastPlace;
        }
        boolean residual = apart > NO_DIGITS * size && apart <= RESIDUAL * lastPlace;
        return own.outputs().isEmpty() && !residual && apart > PLACES_APART * Math.max(ours.place(), theirs.place());
    }
}
