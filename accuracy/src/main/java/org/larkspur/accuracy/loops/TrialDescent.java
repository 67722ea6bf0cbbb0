package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.larkspur.accuracy.proof.Recognition;
import org.larkspur.accuracy.proof.Recurrence;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.guess.Descent;

/**
 * A script's descent, for a guesser that tries it on one gradient after another. Only the first trial runs the script. A later one
 * differs from that by the loop's {@link Recurrence}, in which the script's constants cancel. No result rests on it.
 */
final class TrialDescent implements Descent {
    private final Recognition loop;
    private final Descent script;
    private final List<double[]> firstGradients = new ArrayList<>();

    /** Null before the first trial. */
    private Matrix first;

    TrialDescent(Recognition loop, Descent script) {
        this.loop = loop;
        this.script = script;
    }

    @Override
    public Matrix path(UnaryOperator<double[]> gradient) {
        if (first == null) {
            first = script.path(point -> {
                firstGradients.add(gradient.apply(point));
                return firstGradients.getLast();
            });
            return first;
        }
        // The recurrence does not know when the values end a loop, or which cells have which ridge.
        boolean follows = first.rows() == loop.turns()
                && first.rows() == firstGradients.size()
                && loop.recurrence().ridges().size() == 1;
        return follows ? byTheRecurrence(gradient) : script.path(gradient);
    }

    private Matrix byTheRecurrence(UnaryOperator<double[]> gradient) {
        Recurrence rule = loop.recurrence();
        double momentum = rule.momentum();
        double ridge = rule.ridges().getFirst();
        int width = first.cols();
        double[] points = first.values().clone();
        double[] apart = new double[width];
        double[] coasting = new double[width];
        double[] slope = new double[width];
        for (int turn = 0; turn < first.rows(); turn++) {
            double push = (1 + rule.lookahead()) * loop.stepTo(turn);
            double takenBack = rule.lookahead() * loop.stepTo(turn);
            for (int cell = 0; cell < width; cell++) {
                double next = coasting[cell] - push * slope[cell];
                coasting[cell] = next + momentum * (next - apart[cell]) + takenBack * slope[cell];
                apart[cell] = next;
                points[turn * width + cell] += next;
            }
            double[] found = gradient.apply(Arrays.copyOfRange(points, turn * width, (turn + 1) * width));
            double[] before = firstGradients.get(turn);
            for (int cell = 0; cell < width; cell++) {
                slope[cell] = found[cell] - before[cell] + ridge * apart[cell];
            }
        }
        return new Matrix(first.rows(), width, points);
    }
}
