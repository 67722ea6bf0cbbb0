package org.larkspur.language.builtin;

import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;
import org.apache.commons.math3.distribution.ChiSquaredDistribution;
import org.apache.commons.math3.distribution.ExponentialDistribution;
import org.apache.commons.math3.distribution.FDistribution;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.distribution.RealDistribution;
import org.apache.commons.math3.distribution.TDistribution;
import org.apache.commons.math3.special.Gamma;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** Distribution functions and their inverses, for the tests and intervals of a fitted model. */
final class Distributions {
    private static final String PARAMETERS = "mean?, sd?, df?, df1?, df2?, rate?, lower.tail?";
    private static final double ACCURACY = 1e-14;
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

    private static Value probabilities(Call call, String family) {
        boolean lower = call.flag("lower.tail", true);
        return eachCell(call, family, (distribution, x) -> {
            if (!Double.isFinite(x)) {
                return Math.clamp(lower ? x : -x, 0, 1);
            }
            return lower ? distribution.cumulativeProbability(x) : above(distribution, x);
        });
    }

    /** One less the probability below would lose the digits of a small p-value. */
    private static double above(RealDistribution distribution, double x) {
        return switch (distribution) {
            case ChiSquaredDistribution chi when x > 0 -> Gamma.regularizedGammaQ(chi.getDegreesOfFreedom() / 2, x / 2);
            case FDistribution f
            when x > 0 ->
                new FDistribution(null, f.getDenominatorDegreesOfFreedom(), f.getNumeratorDegreesOfFreedom(), ACCURACY)
                        .cumulativeProbability(1 / x);
            case ExponentialDistribution exponential when x > 0 -> Math.exp(-x / exponential.getMean());
            case NormalDistribution normal -> normal.cumulativeProbability(2 * normal.getMean() - x);
            case TDistribution t -> t.cumulativeProbability(-x);
            default -> 1;
        };
    }

    /** The search goes by the probability below, which is known only to its last place. So a perturbed run's is disturbed. */
    private static Value quantiles(Call call, String family) {
        boolean lower = call.flag("lower.tail", true);
        Rounding rounding = call.graph().rounding();
        return eachCell(call, family, (distribution, p) -> {
            double below = lower ? p : 1 - p;
            double sought = below > 0.5 && below < 1 ? Math.min(1, rounding.disturb(below, below)) : below;
            return p >= 0 && p <= 1 ? distribution.inverseCumulativeProbability(sought) : Double.NaN;
        });
    }

    private static Value eachCell(Call call, String family, ToDoubleBiFunction<RealDistribution, Double> function) {
        if (call.value("target") instanceof Rows) {
            throw Errors.unsupported(call.name() + " of a value at the sites", "Use sigmoid as the link.");
        }
        Graph graph = call.graph();
        Central target = call.central("target");
        RealDistribution distribution = distribution(call, family);
        Supplier<Matrix> recipe = () -> {
            graph.meter().work((double) WORK_OF_A_CELL * target.size());
            try {
                return Cellwise.tabulate(
                        target.rows(),
                        target.cols(),
                        (row, col) -> function.applyAsDouble(
                                distribution, target.matrix().get(row, col)));
            } catch (IllegalArgumentException | IllegalStateException _) {
                throw new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE, call.name() + " did not converge", "Check its parameters.");
            }
        };
        Central.Type type = target.isScalar() ? Central.Type.DOUBLE : Central.Type.MATRIX;
        return graph.compute(call.name(), type, target.rows(), target.cols(), recipe, target);
    }

    /** Nothing is ever drawn from it, so it gets no random generator. */
    private static RealDistribution distribution(Call call, String family) {
        return switch (family) {
            case "normal" -> new NormalDistribution(null, call.number("mean", 0), positive(call, "sd", 1), ACCURACY);
            case "t" -> new TDistribution(null, positive(call, "df", 0), ACCURACY);
            case "chisq" -> new ChiSquaredDistribution(null, positive(call, "df", 0), ACCURACY);
            case "f" -> new FDistribution(null, positive(call, "df1", 0), positive(call, "df2", 0), ACCURACY);
            case "exp" -> new ExponentialDistribution(null, 1 / positive(call, "rate", 1), ACCURACY);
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
