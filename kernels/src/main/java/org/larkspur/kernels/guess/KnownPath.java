package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.List;

/**
 * Corrects a {@link Surrogate} by a whole path of true gradients, which are too many and too alike to interpolate. The
 * surrogate then supplies only the change from the nearest of them. It is valid until the surrogate learns more.
 */
final class KnownPath {
    private final Surrogate surrogate;
    private final List<double[]> points;
    private final List<double[]> gradients;
    private final List<double[]> misses = new ArrayList<>();
    private final List<double[]> novelties = new ArrayList<>();

    /** With no points, it is the surrogate itself. */
    KnownPath(Surrogate surrogate, List<double[]> points, List<double[]> gradients) {
        this.surrogate = surrogate;
        this.points = points;
        this.gradients = gradients;
        for (int step = 0; step < points.size(); step++) {
            novelties.add(new double[Surrogate.NOVELTY_LENGTH]);
            misses.add(gradients.get(step).clone());
            Vectors.addTo(misses.getLast(), -1, surrogate.gradient(points.get(step), novelties.getLast()));
        }
    }

    /** The same path, after the surrogate has learnt more. */
    KnownPath refreshed() {
        return new KnownPath(surrogate, points, gradients);
    }

    /** Like {@link Surrogate#gradient}. */
    double[] gradient(double[] point, double[] itsNovelty) {
        double[] gradient = surrogate.gradient(point, itsNovelty);
        int nearest = -1;
        double least = Double.POSITIVE_INFINITY;
        for (int step = 0; step < points.size(); step++) {
            double distance = Vectors.distance(point, points.get(step));
            if (distance < least) {
                least = distance;
                nearest = step;
            }
        }
        if (nearest >= 0) {
            Vectors.addTo(gradient, 1, misses.get(nearest));
            Vectors.addTo(itsNovelty, -1, novelties.get(nearest));
        }
        return gradient;
    }
}
