package org.larkspur.prediction.runtime;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * How far a path has gone to and fro. The curvature rises and falls as it does. With momentum that can pump errors up, as
 * a child pumps a swing, although every fixed curvature would damp them.
 *
 * <p>Also how much the path has gathered speed. One that leaves an unstable point of rest multiplies its errors as it does
 * its steps, even if the loop is stable with no curvature and with the greatest.
 */
final class Swings {
    /** How many times a coefficient may cross its own range, on a path that is judged as a whole before it is used. */
    static final double OF_A_PREDICTED_PATH = 6;

    /** A stepped path is judged as it goes. Its perturbed runs must reach the sites before they have missed any growth. */
    static final double OF_A_STEPPED_PATH = 2;

    /** Travel is free until it has moved the scores, in the root mean square, by this share of the link's scale. */
    private static final double NEGLIGIBLE = 0.01;

    private static final double MOST_SPEEDUP = 100;

    /** A single leap, as to a new penalty after convergence, is the script's doing and counts for no more than this. */
    private static final double MOST_LEAP = 10;

    private final double mostCrossings;
    private final double[] negligible;
    private final double[] travelled;
    private final double[] lowest;
    private final double[] highest;
    private double[] last;
    private int points;
    private double lastStride;
    private double speedup;

    Swings(Curvature curvature, double mostCrossings) {
        double scale = curvature.slopes().keySet().stream()
                .mapToDouble(model -> model.survey.scale())
                .min()
                .orElse(0);
        double rootOfRows = Math.sqrt(curvature.design().rows().rows());
        this.mostCrossings = mostCrossings;
        this.negligible = Arrays.stream(curvature.design().columnSizes())
                .map(column -> NEGLIGIBLE * scale * rootOfRows / column)
                .toArray();
        this.travelled = new double[negligible.length];
        this.lowest = new double[negligible.length];
        this.highest = new double[negligible.length];
    }

    /** The next point starts a new path. */
    void restart() {
        points = 0;
    }

    /** Every other point is skipped, since a zigzag is the overshoot of single steps, which has a limit of its own. */
    void add(double[] point) {
        if (points == 0) {
            Arrays.fill(travelled, 0);
            Arrays.fill(lowest, Double.POSITIVE_INFINITY);
            Arrays.fill(highest, Double.NEGATIVE_INFINITY);
            last = point;
        }
        if (points++ % 2 == 0) {
            double stride = 0;
            for (int i = 0; i < point.length; i++) {
                stride += Math.abs(point[i] - last[i]) / negligible[i];
                travelled[i] += Math.abs(point[i] - last[i]);
                lowest[i] = Math.min(lowest[i], point[i]);
                highest[i] = Math.max(highest[i], point[i]);
            }
            speedup =
                    stride > 0 && lastStride > 0 ? Math.max(1, speedup * Math.min(MOST_LEAP, stride / lastStride)) : 1;
            lastStride = stride;
            last = point;
        }
    }

    boolean haveGatheredSpeed() {
        return speedup > MOST_SPEEDUP;
    }

    boolean areTooMany() {
        return IntStream.range(0, travelled.length)
                .anyMatch(i -> travelled[i] > mostCrossings * (highest[i] - lowest[i]) + negligible[i]);
    }
}
