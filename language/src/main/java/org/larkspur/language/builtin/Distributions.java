package org.larkspur.language.builtin;

import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;
import org.apache.commons.statistics.distribution.ChiSquaredDistribution;
import org.apache.commons.statistics.distribution.ContinuousDistribution;
import org.apache.commons.statistics.distribution.ExponentialDistribution;
import org.apache.commons.statistics.distribution.FDistribution;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.operator.Disturbance;
import org.larkspur.language.operator.RangeRules;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** Distribution functions and their inverses, for the tests and intervals of a fitted model. */
final class Distributions {
    private static final String PARAMETERS = "mean?, sd?, df?, df1?, df2?, rate?, lower.tail?";
    private static final double LARGEST_PARAMETER = 1e10;
    private static final int WORK_OF_A_CELL = 100_000;

    private Distributions() {}

    static void defineIn(Library library) {
        library.define("cdf", "target, dist, " + PARAMETERS, call -> probabilities(call, call.text("dist")));
        library.define("icdf", "target, dist, " + PARAMETERS, call -> quantiles(call, call.text("dist")));
        Map.of("norm", "normal", "t", "t", "chisq", "chisq", "f", "f", "exp", "exp")
                .forEach((suffix, family) -> {
                    library.define("p" + suffix, "target, " + PARAMETERS, call -> probabilities(call, family));
                    library.define("q" + suffix, "target, " + PARAMETERS, call -> quantiles(call, family));
                });
    }

    /** Each tail is computed directly. One less the other would lose the digits of a small p-value. */
    private static Value probabilities(Call call, String family) {
        boolean lower = call.flag("lower.tail", true);
        return eachCell(call, family, (distribution, x) -> {
            if (!Double.isFinite(x)) {
                return Math.clamp(lower ? x : -x, 0, 1);
            }
            return lower ? distribution.cumulativeProbability(x) : distribution.survivalProbability(x);
        });
    }

    private static Value quantiles(Call call, String family) {
        boolean lower = call.flag("lower.tail", true);
        return eachCell(call, family, (distribution, p) -> {
            if (!(p >= 0 && p <= 1)) {
                return Double.NaN;
            }
            // The search goes by the smaller tail, and matches it only to its last place.
            double tail = Math.min(p, 1 - p);
            double sought = tail == 0.5 ? tail : call.graph().rounding().disturb(tail, tail);
            return lower == (p <= 0.5)
                    ? distribution.inverseCumulativeProbability(sought)
                    : distribution.inverseSurvivalProbability(sought);
        });
    }

    private static Value eachCell(
            Call call, String family, ToDoubleBiFunction<ContinuousDistribution, Double> function) {
        if (call.value("target") instanceof Rows) {
            throw Errors.unsupported(call.name() + " of a value at the sites", "Use sigmoid as the link.");
        }
        Graph graph = call.graph();
        Central target = call.central("target");
        ContinuousDistribution distribution = distribution(call, family);
        Supplier<Matrix> recipe = () -> {
            graph.meter().work((double) WORK_OF_A_CELL * target.size());
            try {
                return Disturbance.results(
                        graph.rounding(),
                        Cellwise.tabulate(
                                target.rows(),
                                target.cols(),
                                (row, col) -> function.applyAsDouble(
                                        distribution, target.matrix().get(row, col))));
            } catch (IllegalArgumentException | IllegalStateException _) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE, call.name() + " did not converge", "Check its parameters.");
            }
        };
        Central.Type type = target.isScalar() ? Central.Type.DOUBLE : Central.Type.MATRIX;
        return graph.compute(
                call.name(), type, target.rows(), target.cols(), RangeRules.distribution(call.name(), recipe), target);
    }

    private static ContinuousDistribution distribution(Call call, String family) {
        return switch (family) {
            case "normal" -> NormalDistribution.of(call.number("mean", 0), positive(call, "sd", 1));
            case "t" -> TDistribution.of(positive(call, "df", 0));
            case "chisq" -> ChiSquaredDistribution.of(positive(call, "df", 0));
            case "f" -> FDistribution.of(positive(call, "df1", 0), positive(call, "df2", 0));
            case "exp" -> ExponentialDistribution.of(1 / positive(call, "rate", 1));
            default -> throw Errors.script("dist is not a distribution", "Use normal, t, chisq, f or exp.");
        };
    }

    private static double positive(Call call, String parameter, double fallback) {
        double value = call.number(parameter, fallback);
        if (!(value > 0 && value <= LARGEST_PARAMETER)) {
            throw Errors.script(call.name() + " needs " + parameter + " above 0 and at most 1e10", "Give it by name.");
        }
        return value;
    }
}
