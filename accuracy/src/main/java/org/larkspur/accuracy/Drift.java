package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Progress;
import org.larkspur.language.value.MemoryAccount;

/** Compares the perturbed runs' results with the script's own, and words the refusals. */
final class Drift {
    /** A perturbed run is one draw of the rounding errors, and another computation may fall this much further out. */
    static final double MARGIN = 30;

    /** Where a long loop amplifies errors, a few roundings decide its drift, and their luck does not average out. */
    private static final double MARGIN_IF_AMPLIFIED = 300;

    /** The default tolerance. Estimates within it are stated as they are. */
    static final double PLAIN_ROUNDING = 1e-9;

    private static final String HINT =
            "Iterate to convergence, standardize or regularize, take a smaller step, or accept more with 'tolerance'.";

    private Drift() {}

    /** @param amplification how many times real rounding errors the run was given */
    record PerturbedResult(Progress.Finished result, double amplification) {}

    static void requireFinite(Progress.Finished result) {
        for (Progress.Output output : result.outputs()) {
            if (!Arrays.stream(output.value().values()).allMatch(Double::isFinite)) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "output '" + output.name() + "' has cells that are not finite",
                        "Look for missing values, a division by zero, a constant column, or a step so long that the loop diverges.",
                        output.line());
            }
        }
    }

    /** @throws LarkspurException if an output's estimated error is over the tolerance */
    static AccuracyVerdict.Vouched vouchFor(
            Progress.Finished result, List<PerturbedResult> others, double tolerance, boolean amplifies) {
        double margin = amplifies ? MARGIN_IF_AMPLIFIED : MARGIN;
        List<Double> errors = new ArrayList<>();
        for (Progress.Output output : result.outputs()) {
            double measured = others.stream()
                    .mapToDouble(other -> of(output, other.result) / other.amplification)
                    .max()
                    .orElseThrow();
            double drift = measured * margin > PLAIN_ROUNDING ? coarse(measured, output) : measured;
            if (drift * margin > tolerance) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        describe(output, drift, margin, tolerance),
                        HINT,
                        output.line());
            }
            errors.add(Math.max(drift * margin, Math.ulp(1.0)));
        }
        if (others.stream().anyMatch(other -> other.result.outputs().size() != errors.size())) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE, "rounding alone decides which outputs the script writes", HINT);
        }
        // A run with amplified errors counts in full, since a number may have jumped in it.
        List<PrintedRadii.OtherRun> printers = others.stream()
                .map(other -> new PrintedRadii.OtherRun(other.result, Math.max(1, margin / other.amplification)))
                .toList();
        return new AccuracyVerdict.Vouched(PrintedRadii.widened(result, printers), errors);
    }

    /**
     * A large drift may be the value of the one row that lies on a threshold. So it is rounded up to a power of four, in the
     * output's units, before the analyst sees it or can compare it with a tolerance.
     */
    private static double coarse(double drift, Progress.Output output) {
        double size = RelativeError.normOf(output.value());
        double apart = drift * size;
        return Double.isFinite(apart) ? coarse(apart) / size : drift;
    }

    static double coarse(double apart) {
        return Math.scalb(1.0, (Math.getExponent(apart) & ~1) + 2);
    }

    /** A perturbed run failed where the script's own did not. */
    static LarkspurException failedByRounding(LarkspurException failure) {
        // A perturbed aggregate takes a little more of a site's memory, which says nothing of the script's stability.
        boolean tooLarge =
                failure.code() == ErrorCode.LIMIT_EXCEEDED && failure.refusal().isPresent();
        return tooLarge
                        || MemoryAccount.isExhausted(failure)
                        || failure.code() == ErrorCode.CANCELLED
                        || failure.code() == ErrorCode.NUMERICALLY_UNSTABLE
                ? failure
                : new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "with other rounding the script fails: " + failure.getMessage(),
                        HINT,
                        failure.line());
    }

    private static double of(Progress.Output output, Progress.Finished perturbed) {
        return perturbed.outputs().stream()
                .filter(other -> other.name().equals(output.name()))
                .mapToDouble(other -> RelativeError.of(output.value(), other.value()))
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private static String describe(Progress.Output output, double drift, double margin, double tolerance) {
        return Double.isInfinite(drift)
                ? "rounding alone changes output '" + output.name() + "' entirely"
                : String.format(
                        Locale.ROOT,
                        "rounding alone gives output '%s' a drift of %.1e, so it can be vouched for to %.1e, and not to %.1e",
                        output.name(),
                        drift,
                        drift * margin,
                        tolerance);
    }
}
