package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.larkspur.accuracy.proof.EvaluatedPath;
import org.larkspur.accuracy.proof.Norms;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.algebra.Matrix;

/**
 * Replies from a guess at the gradient. They show where a loop will go, and as an {@link EvaluatedPath} without gaps, how narrow its
 * proof can be at best. No result rests on them.
 */
final class GuessedReplies implements LoopReplies, EvaluatedPath {
    private static final double FALL = 0.96;

    private final Guess guess;
    private final double firstLoss;
    private final List<Reply> replies = new ArrayList<>();

    interface Guess {
        double[] gradient(int point, double[] asked);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Reply(double[] point, double[] gradient, double loss) {}

    GuessedReplies(Guess guess, double firstLoss) {
        this.guess = guess;
        this.firstLoss = firstLoss;
    }

    /** Gradients that owe nothing to the data. They shrink, so that a loop which waits for that ends. */
    static GuessedReplies madeUp() {
        return new GuessedReplies(
                (point, asked) -> {
                    double size = 0x1p20 * Math.pow(FALL, point);
                    SplittableRandom random = new SplittableRandom(point);
                    double[] gradient = new double[asked.length];
                    for (int cell = 0; cell < gradient.length; cell++) {
                        gradient[cell] = size * random.nextDouble(1, 2);
                    }
                    return gradient;
                },
                0x1p20);
    }

    /** The loss follows from the gradients, by the trapezoidal rule. */
    private Reply at(int point, Matrix asked) {
        if (point == replies.size()) {
            double[] gradient = guess.gradient(point, asked.values());
            double loss = replies.isEmpty() ? firstLoss : replies.getLast().loss;
            for (int cell = 0; cell < gradient.length && !replies.isEmpty(); cell++) {
                Reply last = replies.getLast();
                loss += (gradient[cell] + last.gradient[cell]) / 2 * (asked.values()[cell] - last.point[cell]);
            }
            replies.add(new Reply(asked.values(), gradient, loss));
        }
        return known(point);
    }

    private Reply known(int point) {
        Unproved.unless(point < replies.size(), SitePath.STRAYED);
        return replies.get(point);
    }

    @Override
    public double[] gradient(int point, Matrix asked) {
        return at(point, asked).gradient;
    }

    @Override
    public double loss(int point, Matrix asked) {
        return at(point, asked).loss;
    }

    @Override
    public double[] gradient(int point) {
        return known(point).gradient;
    }

    @Override
    public double[] gap(int point, Matrix asked) {
        return new double[asked.rows()];
    }

    @Override
    public double reach(int point) {
        return Norms.of(known(point).point);
    }

    @Override
    public double misfit() {
        return 0;
    }

    @Override
    public SlopeChange drift(int from, int to) {
        return SlopeChange.NONE;
    }
}
