package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.larkspur.algebra.Matrix;

/** One run of a descent on guessed gradients: how much is unknown along it, and which of its points would tell most. */
final class TrialPath {
    /** Before this step the gradients may be too few to outweigh a penalty. */
    private static final int SETTLED = 16;

    /** A site evaluates points in blocks of so many, and pays for a whole block if more than one point is left over. */
    private static final int TOGETHER = 4;

    private final List<double[]> points = new ArrayList<>();
    private final List<double[]> novelties = new ArrayList<>();
    private final double[] sumOfGradients;
    private final boolean finite;

    /** How far a unit of gradient moves the path in the end: about the step over one less the momentum. */
    private double gain;

    /** @param guess takes a point and an array for its novelty, like {@link Surrogate#gradient} */
    TrialPath(Descent descent, int width, BinaryOperator<double[]> guess) {
        sumOfGradients = new double[width];
        Matrix path = descent.path(point -> {
            double[] novelty = new double[Surrogate.NOVELTY_LENGTH];
            double[] gradient = guess.apply(point, novelty);
            points.add(point.clone());
            novelties.add(novelty);
            measureGain();
            Vectors.addTo(sumOfGradients, 1, gradient);
            return gradient;
        });
        finite = Vectors.isFinite(path) && Double.isFinite(Vectors.norm(sumOfGradients));
    }

    /**
     * How far the guess's errors could move the path if none cancelled another, as a share of its largest norm, and for
     * each unit of {@link Surrogate#errorPerNovelty}. NaN if the path is not finite.
     */
    double doubt() {
        double size = Vectors.largestNorm(points);
        double moved = gain * totalNovelty();
        return !finite || Double.isInfinite(size) ? Double.NaN : moved == 0 ? 0 : moved / size;
    }

    /**
     * Takes the most novel point again and again, until knowing them all would leave only a share of the doubt. This
     * uses the novelties up.
     */
    List<Integer> chooseSteps(double share, int most) {
        double enough = share * totalNovelty();
        List<Integer> chosen = new ArrayList<>();
        while (chosen.size() < most && (chosen.size() % TOGETHER > 1 || totalNovelty() > enough)) {
            int step = Vectors.longest(novelties);
            double[] direction = novelties.get(step).clone();
            double length = Vectors.norm(direction);
            if (length < Surrogate.LEAST_NOVELTY) {
                break;
            }
            Vectors.scale(direction, 1 / length);
            novelties.forEach(novelty -> Vectors.remove(novelty, direction));
            chosen.add(step);
        }
        return chosen;
    }

    int steps() {
        return points.size();
    }

    Matrix pointsAt(List<Integer> steps) {
        return Vectors.stack(steps.stream().map(points::get).toList(), sumOfGradients.length);
    }

    private void measureGain() {
        double pushed = Vectors.norm(sumOfGradients);
        double ratio = pushed == 0 ? 0 : Vectors.distance(points.getLast(), points.getFirst()) / pushed;
        gain = points.size() <= SETTLED ? ratio : Math.max(gain, ratio);
    }

    private double totalNovelty() {
        return novelties.stream().mapToDouble(Vectors::norm).sum();
    }
}
