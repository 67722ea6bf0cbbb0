package org.larkspur.kernels.guess;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Matrix;

/**
 * Guesses a descent's path in a few passes over the data. It runs the descent on a {@link Surrogate}, asks for the true
 * gradient at the points that the surrogate knows least about, and runs it again:
 *
 * {@snippet :
 * while (guesser.wanted().isPresent()) {
 *     Matrix points = guesser.wanted().get();
 *     guesser.learn(points, gradientsAt(points));
 * }
 * }
 *
 * <p>Its estimate of its own error only decides when to stop asking. The same calls give the same bits. Not for several
 * threads.
 */
public final class PathGuesser {
    /** A pass leaves this share of the drift. To leave less is wasted, since the path then moves. */
    private static final double LEFT_BY_A_PASS = 0.003;

    /** The share of the target that a pass aims at, and the share at which the guess is believed. */
    private static final double AIM = 0.33;

    private static final double BELIEVED = 0.75;

    private static final int MOST_IN_A_PASS = 64;
    private static final int MOST_POINTS = Features.COUNT * 3 / 4;

    private final Descent descent;
    private final RowMoments moments;
    private final int width;
    private final Budget budget;

    private double target;
    private Optional<Matrix> wanted;
    private boolean gaveUp;

    // Null before the first pass.
    private Surrogate surrogate;
    private KnownPath known;

    /**
     * @param target how far the guess's errors may move the path if none cancels another, as a share of its largest
     *     norm: the sum of {@code step * |guessed gradient - true gradient| / (1 - momentum)} over all its points
     */
    public PathGuesser(Descent descent, RowMoments moments, double[] start, double target) {
        if (start.length != moments.mean().length) {
            throw new IllegalArgumentException("the start does not fit the rows");
        }
        this.descent = descent;
        this.moments = moments;
        this.target = target;
        width = start.length;
        budget = new Budget(target);
        wanted = Optional.of(Matrix.row(start.clone()));
    }

    /** Changes the target, for the passes that are yet to be planned. */
    public void aimAt(double newTarget) {
        target = newTarget;
    }

    /** The points to evaluate in the next pass, one a row. Empty once the guess seems good enough, or hopeless. */
    public Optional<Matrix> wanted() {
        return wanted;
    }

    /** Whether the guess is hopeless: it has not reached its target, and is not worth another pass. */
    public boolean gaveUp() {
        return gaveUp;
    }

    /** The guessed gradient. The descent's path on it is the guessed path. */
    public double[] gradient(double[] point) {
        if (known == null) {
            throw new IllegalStateException("no gradient is known yet");
        }
        return known.gradient(point, new double[Surrogate.NOVELTY_LENGTH]);
    }

    /**
     * Takes the true gradients, one a row, at the {@link #wanted} points or at every point of a whole path. It runs the
     * descent once, and throws whatever that throws.
     */
    public void learn(Matrix points, Matrix gradients) {
        if (points.rows() == 0
                || points.rows() != gradients.rows()
                || points.cols() != width
                || gradients.cols() != width) {
            throw new IllegalArgumentException("the points and gradients do not fit the descent");
        }
        if (surrogate == null) {
            surrogate = new Surrogate(moments, Vectors.row(points, 0), Vectors.row(gradients, 0));
            known = new KnownPath(surrogate, List.of(), List.of());
        }
        boolean asked = wanted.equals(Optional.of(points));
        if (asked) {
            surrogate.learn(Vectors.rows(points), Vectors.rows(gradients));
            known = known.refreshed();
        } else {
            List<Integer> steps = mostNovel(points);
            surrogate.learn(Vectors.rows(points, steps), Vectors.rows(gradients, steps));
            known = new KnownPath(surrogate, Vectors.rows(points), Vectors.rows(gradients));
        }

        TrialPath trial = new TrialPath(descent, width, known::gradient);
        double doubt = trial.doubt();
        double error = doubt == 0 ? 0 : surrogate.errorPerNovelty() * doubt;
        if (asked) {
            budget.spend(points.rows(), error);
        }
        planPass(trial, error);
    }

    private List<Integer> mostNovel(Matrix path) {
        Descent fixed = gradient -> {
            for (double[] point : Vectors.rows(path)) {
                var _ = gradient.apply(point);
            }
            return path;
        };
        return new TrialPath(fixed, width, surrogate::gradient)
                .chooseSteps(
                        LEFT_BY_A_PASS * LEFT_BY_A_PASS, Math.min(2 * MOST_IN_A_PASS, MOST_POINTS - surrogate.size()));
    }

    private void planPass(TrialPath trial, double error) {
        wanted = Optional.empty();
        gaveUp = Double.isNaN(error);
        if (gaveUp || error <= BELIEVED * target) {
            return;
        }
        List<Integer> steps = trial.chooseSteps(Math.max(LEFT_BY_A_PASS, AIM * target / error), MOST_IN_A_PASS);
        if (steps.isEmpty()) {
            return; // only rounding is left
        }
        gaveUp = !budget.allows(steps.size(), trial.steps()) || surrogate.size() + steps.size() > MOST_POINTS;
        if (!gaveUp) {
            wanted = Optional.of(trial.pointsAt(steps));
        }
    }
}
