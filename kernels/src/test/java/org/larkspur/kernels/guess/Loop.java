package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Matrix;

/** A logistic descent of 300 steps with a small ridge. */
final class Loop implements Descent {
    static final int STEPS = 300;
    private static final double RIDGE = 1e-3;

    final MadeUpData data;
    final double[] start;
    private final double step;
    private final double momentum;
    private final boolean nesterov;

    Loop(MadeUpData data, double step, double momentum, boolean nesterov) {
        this.data = data;
        this.step = step;
        this.momentum = momentum;
        this.nesterov = nesterov;
        start = new double[data.width()];
    }

    @Override
    public Matrix path(UnaryOperator<double[]> gradient) {
        double[] position = start.clone();
        double[] velocity = new double[start.length];
        List<double[]> asked = new ArrayList<>();
        while (asked.size() < STEPS) {
            double[] point = position.clone();
            Vectors.addTo(point, nesterov ? momentum : 0, velocity);
            asked.add(point);
            Vectors.scale(velocity, momentum);
            Vectors.addTo(velocity, -step / data.count(), gradient.apply(point));
            Vectors.addTo(velocity, -step * RIDGE, point);
            Vectors.addTo(position, 1, velocity);
        }
        return Vectors.stack(asked, start.length);
    }

    /** The true error of a guess, in the terms of its target. */
    double errorOf(PathGuesser guesser) {
        List<double[]> points = Vectors.rows(path(guesser::gradient));
        double misses = points.stream()
                .mapToDouble(point -> Vectors.distance(guesser.gradient(point), data.gradient(point)))
                .sum();
        return step / (1 - momentum) * misses / data.count() / Vectors.largestNorm(points);
    }
}
