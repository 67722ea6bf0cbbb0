package org.larkspur.language.builtin;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;
import org.apache.commons.statistics.distribution.ChiSquaredDistribution;
import org.apache.commons.statistics.distribution.ContinuousDistribution;
import org.apache.commons.statistics.distribution.ExponentialDistribution;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Rounding;
import org.larkspur.language.operator.Disturbance;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.RangeRules;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** Distribution functions and their inverses, for the tests and intervals of a fitted model. */
final class Distributions {
    private static final List<String> PARAMETERS = List.of("mean", "sd", "df", "df1", "df2", "rate");

    /** Below this a quantile magnifies the last place of its probability too much. */
    private static final double FEWEST_DEGREES = 0.01;

    private static final double LARGEST_PARAMETER = 1e10;
    private static final int WORK_OF_A_CELL = 100_000;

    private Distributions() {}

    static void defineIn(Library library) {
        String ofAny = "target, dist, *, " + String.join("?, ", PARAMETERS) + "?, lower.tail?";
        library.define("cdf", ofAny, call -> probabilities(call, family(call)));
        library.define("icdf", ofAny, call -> quantiles(call, family(call)));
        // R has a parameter of non-centrality where lower.tail would come, and so it must be named there.
        define(library, "norm", "normal", "mean?, sd?");
        define(library, "t", "t", "df, *");
        define(library, "chisq", "chisq", "df, *");
        define(library, "f", "f", "df1, df2, *");
        define(library, "exp", "exp", "rate?");
    }

    private static void define(Library library, String suffix, String family, String parameters) {
        String signature = "target, " + parameters + ", lower.tail?";
        library.define("p" + suffix, signature, call -> probabilities(call, family));
        library.define("q" + suffix, signature, call -> quantiles(call, family));
    }

    /** The one that {@code dist} names, if no other's parameters are given. */
    private static String family(Call call) {
        String family = call.text("dist");
        List<String> own = parametersOf(family);
        for (String parameter : PARAMETERS) {
            if (call.has(parameter) && !own.contains(parameter)) {
                throw Errors.script(
                        "this distribution has no parameter '" + parameter + "'", "Its parameters are " + own + ".");
            }
        }
        return family;
    }

    private static List<String> parametersOf(String family) {
        return switch (family) {
            case "normal" -> List.of("mean", "sd");
            case "t", "chisq" -> List.of("df");
            case "f" -> List.of("df1", "df2");
            case "exp" -> List.of("rate");
            default -> throw Errors.script("dist is not a distribution", "Use normal, t, chisq, f or exp.");
        };
    }

    private static Value probabilities(Call call, String family) {
        boolean lower = call.flag("lower.tail", true);
        Central target = target(call);
        return eachCell(
                call,
                family,
                meanOf(call, family)
                        .map(mean -> apply(call, BinaryOp.SUBTRACT, target, mean))
                        .orElse(target),
                (tails, x) -> Double.isFinite(x) ? tails.probability(x, lower) : Math.clamp(lower ? x : -x, 0, 1));
    }

    private static Value quantiles(Call call, String family) {
        boolean lower = call.flag("lower.tail", true);
        Central centred = eachCell(
                call,
                family,
                target(call),
                (tails, p) -> p >= 0 && p <= 1 ? tails.quantile(Math.min(p, 1 - p), lower == (p <= 0.5)) : Double.NaN);
        return meanOf(call, family)
                .map(mean -> apply(call, BinaryOp.ADD, centred, mean))
                .orElse(centred);
    }

    /** It is an operand like any other, and so keeps its ranges. That of a fit's residuals is nothing but rounding. */
    private static Optional<Central> meanOf(Call call, String family) {
        return family.equals("normal") && call.has("mean") ? Optional.of(call.scalar("mean")) : Optional.empty();
    }

    private static Central apply(Call call, BinaryOp function, Central left, Central right) {
        return Elementwise.central(call.graph(), function, left, right);
    }

    private static Central target(Call call) {
        if (call.value("target") instanceof Rows) {
            throw Errors.unsupported(call.name() + " of a value at the sites", "Use sigmoid as the link.");
        }
        return call.central("target");
    }

    private static Central eachCell(
            Call call, String family, Central target, ToDoubleBiFunction<Tails, Double> function) {
        Graph graph = call.graph();
        Tails distribution = distribution(call, family);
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
        List<Object> operator = List.of(
                call.name(),
                family,
                call.flag("lower.tail", true),
                parametersOf(family).stream()
                        .filter(name -> !name.equals("mean"))
                        .map(name -> call.number(name, 0))
                        .toList());
        return graph.compute(
                call.name(), type, target.rows(), target.cols(), RangeRules.distribution(operator, recipe), target);
    }

    private static Tails distribution(Call call, String family) {
        Graph graph = call.graph();
        return switch (family) {
            case "normal" -> new Standard(NormalDistribution.of(0, positive(call, "sd", 1)), graph.rounding());
            case "t" -> new VarianceRatio(1, degrees(call, "df"), graph.meter()).signedRoot();
            case "chisq" -> new Standard(ChiSquaredDistribution.of(degrees(call, "df")), graph.rounding());
            case "f" -> new VarianceRatio(degrees(call, "df1"), degrees(call, "df2"), graph.meter());
            default -> new Standard(ExponentialDistribution.of(1 / positive(call, "rate", 1)), graph.rounding());
        };
    }

    private record Standard(ContinuousDistribution distribution, Rounding rounding) implements Tails {
        @Override
        public double probability(double x, boolean lower) {
            return lower ? distribution.cumulativeProbability(x) : distribution.survivalProbability(x);
        }

        @Override
        public double quantile(double tail, boolean lower) {
            // The search matches the tail only to its last place.
            double sought = tail == 0.5 ? tail : rounding.disturb(tail, tail);
            return lower
                    ? distribution.inverseCumulativeProbability(sought)
                    : distribution.inverseSurvivalProbability(sought);
        }
    }

    private static double degrees(Call call, String parameter) {
        double value = positive(call, parameter, 0);
        if (value < FEWEST_DEGREES) {
            throw Errors.script(
                    call.name() + " needs " + parameter + " of at least " + FEWEST_DEGREES,
                    "Check the degrees of freedom.");
        }
        return value;
    }

    private static double positive(Call call, String parameter, double fallback) {
        double value = call.number(parameter, fallback);
        if (!(value > 0 && value <= LARGEST_PARAMETER)) {
            throw Errors.script(call.name() + " needs " + parameter + " above 0 and at most 1e10", "Give it by name.");
        }
        return value;
    }
}
