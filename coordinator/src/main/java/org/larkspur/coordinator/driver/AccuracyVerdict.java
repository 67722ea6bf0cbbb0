package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Progress;

/** Decides from the twins' results whether the script's own may be returned. */
final class AccuracyVerdict {
    /** A twin is one draw of the rounding errors, and another computation may fall this much further out. */
    static final double MARGIN = 30;

    private static final String HINT =
            "Iterate to convergence, standardize or regularize, take a smaller step, or accept more with 'tolerance'.";

    private AccuracyVerdict() {}

    /** @param loudness how many times real rounding errors the twin was given */
    record Witness(Progress.Finished result, double loudness) {}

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

    static JobResult vouchFor(Progress.Finished result, List<Witness> twins, double tolerance) {
        List<JobResult.Output> outputs = new ArrayList<>();
        for (Progress.Output output : result.outputs()) {
            double drift = twins.stream()
                    .mapToDouble(twin -> drift(output, twin.result) / twin.loudness)
                    .max()
                    .orElseThrow();
            if (drift * MARGIN > tolerance) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE, describe(output, drift, tolerance), HINT, output.line());
            }
            outputs.add(new JobResult.Output(output.name(), output.value(), Math.max(drift * MARGIN, Math.ulp(1.0))));
        }
        if (twins.stream().anyMatch(twin -> twin.result.outputs().size() != outputs.size())) {
            throw new LarkspurException(
                    ErrorCode.NUMERICALLY_UNSTABLE, "rounding alone decides which outputs the script writes", HINT);
        }
        return new JobResult(outputs, result.printed());
    }

    /** A twin failed where the script's own run did not. */
    static LarkspurException failedByRounding(LarkspurException failure) {
        return failure.code() == ErrorCode.CANCELLED || failure.code() == ErrorCode.NUMERICALLY_UNSTABLE
                ? failure
                : new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "with other rounding the script fails: " + failure.getMessage(),
                        HINT,
                        failure.line());
    }

    private static double drift(Progress.Output output, Progress.Finished twin) {
        return twin.outputs().stream()
                .filter(other -> other.name().equals(output.name()))
                .mapToDouble(other -> Nearness.drift(output.value(), other.value()))
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private static String describe(Progress.Output output, double drift, double tolerance) {
        return Double.isInfinite(drift)
                ? "rounding alone changes output '" + output.name() + "' entirely"
                : String.format(
                        Locale.ROOT,
                        "rounding alone gives output '%s' a drift of %.1e, so it can be vouched for to %.1e, and not to %.1e",
                        output.name(),
                        drift,
                        drift * MARGIN,
                        tolerance);
    }
}
