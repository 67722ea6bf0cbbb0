package org.larkspur.prediction.surrogate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * For each point of a path, the distance of its features from the span of those that have been evaluated. An interpolant's
 * error is roughly in proportion. Choosing the furthest point again and again is pivoted Gram-Schmidt.
 */
public final class Novelty {
    private final List<double[]> basis;
    private final double[][] rests;
    private final double[] distances;

    Novelty(List<double[]> basis, double[][] rests) {
        this.basis = new ArrayList<>(basis);
        this.rests = rests;
        this.distances = new double[rests.length];
        Arrays.setAll(distances, point -> Vectors.norm(this.rests[point]));
    }

    /** Up to so many of the vectors, each the furthest from the span of those before it. */
    public static List<double[]> spanning(List<double[]> vectors, int most) {
        List<double[]> chosen = new ArrayList<>();
        Novelty novelty =
                new Novelty(List.of(), vectors.stream().map(double[]::clone).toArray(double[][]::new));
        while (chosen.size() < most && novelty.exceeds(0)) {
            chosen.add(vectors.get(novelty.furthestPoint()));
            novelty.choose(novelty.furthestPoint());
        }
        return chosen;
    }

    public int furthestPoint() {
        int furthest = 0;
        for (int point = 1; point < distances.length; point++) {
            furthest = distances[point] > distances[furthest] ? point : furthest;
        }
        return furthest;
    }

    /** It never reads as less than rounding. */
    public double greatest() {
        return Math.max(Interpolant.LEAST_NOVELTY, distances.length == 0 ? 0 : distances[furthestPoint()]);
    }

    /** Whether some point is further than this, and than rounding. */
    public boolean exceeds(double distance) {
        return greatest() > Math.max(distance, Interpolant.LEAST_NOVELTY);
    }

    /** Counts the point as evaluated. */
    public void choose(int point) {
        double[] rest = Vectors.orthogonalTo(basis, rests[point]);
        double length = Vectors.norm(rest);
        if (length > Interpolant.LEAST_NOVELTY) {
            double[] unit = Vectors.scaled(1 / length, rest);
            basis.add(unit);
            for (int other = 0; other < rests.length; other++) {
                Vectors.addTo(rests[other], -Vectors.dot(unit, rests[other]), unit);
                distances[other] = Vectors.norm(rests[other]);
            }
        }
        distances[point] = 0;
    }
}
