package org.larkspur.accuracy.proof;

import java.util.Collections;
import java.util.List;

/**
 * The rule that a descent follows, but for constants and for its step, which may change in each turn:
 * {@code v = momentum * v - step * (gradient(a) + ridge * a); w = w + v}, where a is w, or Nesterov's {@code w + momentum * v}.
 *
 * @param ridges one, or one for each group of cells
 */
public record Recurrence(double momentum, boolean nesterov, List<Double> ridges) {
    public Recurrence {
        if (!(momentum >= 0 && momentum < 1 && ridges.stream().allMatch(ridge -> ridge >= 0))) {
            throw new IllegalArgumentException("the proof holds only for a momentum under 1, and no negative ridge");
        }
    }

    double largestRidge() {
        return Collections.max(ridges);
    }

    /** The share of a step that the next point takes again. */
    public double lookahead() {
        return nesterov ? momentum : 0;
    }

    /** Before the first point. */
    Expectation start() {
        return new Expectation(this, LinearError.NONE, LinearError.NONE, LinearError.NONE, -1);
    }

    /**
     * What the rule makes of the next point's error: {@code coasting - (1 + lookahead) * step * slope}.
     *
     * @param slope the error of the last gradient with its ridge
     * @param gradient that gradient's source, or -1 before the first
     */
    record Expectation(Recurrence rule, LinearError point, LinearError coasting, LinearError slope, int gradient) {
        /** The step that would lead to this next point. */
        double stepTo(LinearError next) {
            return gradient < 0
                    ? 0
                    : Math.max(0, -next.multipleOf(gradient, next.firstGroup())) / (1 + rule.lookahead());
        }

        /** Bounds all of the next point's error that the rule does not explain: new roundings, and a rule that is wrong. */
        double defect(LinearError next, double step, ErrorSources sources) {
            double push = (1 + rule.lookahead()) * step;
            double operands = next.length(sources) + 3 * point.length(sources) + push * slope.length(sources);
            return next.plus(push, slope).distance(1, coasting, sources) + 8 * Norms.PLACE * operands;
        }

        /** @param nextGradient the source that the gradient at the next point will have */
        Expectation after(LinearError next, double step, int nextGradient) {
            LinearError onward = next.plus(rule.momentum, next.plus(-1, point)).plus(rule.lookahead() * step, slope);
            double[] byGroup =
                    rule.ridges.stream().mapToDouble(Double::doubleValue).toArray();
            return new Expectation(rule, next, onward, next.times(byGroup, nextGradient), nextGradient);
        }
    }
}
