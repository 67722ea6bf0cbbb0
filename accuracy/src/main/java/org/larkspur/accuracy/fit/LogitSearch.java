package org.larkspur.accuracy.fit;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Solvers;

/**
 * Finds a logit's coefficients by BFGS, from gradients that have noise in their last digits. BFGS may overrate the curvature in
 * some direction, and then stops short. So its result is moved in every direction at once, and a second descent must come back.
 * The same gradients give the same steps, so a new leader can replay it.
 */
final class LogitSearch {
    /** A descent ends at a step of this share of the coefficients, or under the next when some steps have been no shorter. */
    private static final double ENOUGH = 1e-11;

    private static final double NOISE_AT_MOST = 1e-9;

    /** A joined fit's last step counts as an error, and a slope may be a small share of the coefficients. */
    private static final double ENOUGH_IF_JOINED = 1e-12;

    /** BFGS takes a longer step now and then while it still gains. */
    private static final int STEPS_WITHOUT_GAIN = 3;

    /** Mean squares, in deviations of the known noise. A gradient under the first ends a descent, and only a change over the second teaches. */
    private static final double ONLY_NOISE = 4;

    private static final double ABOVE_THE_NOISE = 100;

    private static final double MOVE = 1e-7;

    interface Gradients {
        /** Of the loss without its penalty. */
        NoisySum at(double[] coefficients) throws InterruptedException;
    }

    /** @param curvature a guess at the Hessian of the loss without its penalty */
    record Problem(double[] ridge, double[] start, Matrix curvature) {}

    static final class NotConverged extends RuntimeException {}

    private final Gradients source;
    private final int mostGradients;
    private final double[] ridge;
    private final Matrix curvature;
    private final int size;
    private double[] inverse;
    private int gradients;
    private double[] point;
    private double[] gradient;
    private NoisySum last;
    private double[] lastStep;

    LogitSearch(Problem problem, int mostGradients, Gradients source) {
        this.mostGradients = mostGradients;
        this.source = source;
        this.ridge = problem.ridge();
        this.curvature = problem.curvature();
        this.size = ridge.length;
        assume(curvature);
    }

    /** From now on takes this for the loss's Hessian. */
    void assume(Matrix hessian) {
        inverse = Solvers.inverse(Cellwise.tabulate(size, size, (i, j) -> hessian.get(i, j) + (i == j ? ridge[i] : 0)))
                .values()
                .clone();
    }

    /** What the steps so far have made of the loss's Hessian. */
    Matrix curvature() {
        Matrix penalized = Solvers.inverse(new Matrix(size, size, inverse));
        return Cellwise.tabulate(size, size, (i, j) -> penalized.get(i, j) - (i == j ? ridge[i] : 0));
    }

    /** Of the error that the last gradient's noise has left in the coefficients. */
    Matrix covariance() {
        Matrix moves = Cellwise.tabulate(
                size,
                size,
                (i, j) -> inverse[i * size + j] * Math.sqrt(last.variances().values()[j]));
        return Products.times(moves, moves.transpose());
    }

    /** The one that ended the last descent. */
    double[] lastStep() {
        return lastStep;
    }

    /** Where a second descent should begin. */
    double[] near(double[] end) {
        SplittableRandom random = new SplittableRandom(0);
        double[] moved = new double[size];
        Arrays.setAll(moved, i -> end[i] + MOVE * norm(end) * random.nextGaussian() / Math.sqrt(size));
        return moved;
    }

    int gradients() {
        return gradients;
    }

    /** @throws NotConverged once it has asked for the most gradients */
    double[] descend(double[] from) throws InterruptedException {
        point = from;
        gradient = gradientAt(point);
        return resume();
    }

    /** Goes on from the last gradient, of which another curvature may make a longer step. */
    double[] resume() throws InterruptedException {
        double shortest = Double.POSITIVE_INFINITY;
        int withoutGain = 0;
        double[] beforeTheNoise = inverse;
        while (true) {
            double[] step = scaled(times(inverse, gradient), -1);
            double enough = last.variances().isZero() ? ENOUGH : ENOUGH_IF_JOINED;
            double length = norm(step) / Math.max(norm(point), 1);
            withoutGain = length < shortest ? 0 : withoutGain + 1;
            if (shortest >= NOISE_AT_MOST) {
                beforeTheNoise = inverse.clone();
            }
            if (length < enough || last.meanSquareOf(gradient) < ONLY_NOISE) {
                return end();
            }
            if (length < NOISE_AT_MOST && withoutGain >= STEPS_WITHOUT_GAIN) {
                // Its last steps have learned a curvature from noise, which would spoil this step and the next descent.
                inverse = beforeTheNoise;
                return end();
            }
            shortest = Math.min(shortest, length);
            step = scaled(step, 1 / Math.max(1, typicalChangeOfAScore(step)));
            point = plus(point, step);
            double[] after = gradientAt(point);
            double[] change = plus(after, scaled(gradient, -1));
            if (last.meanSquareOf(change) > ABOVE_THE_NOISE) {
                learn(step, change);
            }
            gradient = after;
        }
    }

    private double[] end() {
        lastStep = scaled(times(inverse, gradient), -1);
        return plus(point, lastStep);
    }

    /** The sites give no loss to search along a line with, so long steps are cut short instead. */
    double typicalChangeOfAScore(double[] step) {
        double trace = 0;
        for (int i = 0; i < size; i++) {
            trace += curvature.get(i, i);
        }
        return Math.sqrt(dot(step, times(curvature.values(), step)) * size / trace);
    }

    private void learn(double[] step, double[] change) {
        double along = dot(step, change);
        if (along > 0) {
            double[] foreseen = times(inverse, change);
            double stretch = 1 + dot(change, foreseen) / along;
            for (int i = 0; i < size; i++) {
                for (int j = 0; j < size; j++) {
                    inverse[i * size + j] +=
                            (stretch * step[i] * step[j] - foreseen[i] * step[j] - step[i] * foreseen[j]) / along;
                }
            }
        }
    }

    private double[] gradientAt(double[] at) throws InterruptedException {
        if (gradients++ == mostGradients) {
            throw new NotConverged();
        }
        last = source.at(at);
        double[] loss = last.cells().values();
        double[] penalized = new double[size];
        Arrays.setAll(penalized, i -> loss[i] + ridge[i] * at[i]);
        return penalized;
    }

    private double[] times(double[] square, double[] vector) {
        double[] product = new double[size];
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                product[i] += square[i * size + j] * vector[j];
            }
        }
        return product;
    }

    private static double[] plus(double[] one, double[] other) {
        double[] sum = new double[one.length];
        Arrays.setAll(sum, i -> one[i] + other[i]);
        return sum;
    }

    private static double[] scaled(double[] vector, double factor) {
        return Arrays.stream(vector).map(cell -> cell * factor).toArray();
    }

    private static double dot(double[] one, double[] other) {
        double sum = 0;
        for (int i = 0; i < one.length; i++) {
            sum += one[i] * other[i];
        }
        return sum;
    }

    static double norm(double[] vector) {
        return Math.sqrt(dot(vector, vector));
    }
}
