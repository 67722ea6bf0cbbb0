package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * A cheap stand-in for the gradient: that of {@link GaussianRows} and {@link ColumnTails}, plus the least linear
 * function of the {@link Features} that makes it agree with every true gradient so far. It keeps an orthonormal basis of
 * the known points' features, since a kernel matrix would square the condition number.
 *
 * <p>A point's <em>novelty</em> is the part of its features outside that basis. The surrogate's error there is roughly a
 * fixed linear function of it. Novelties are folded to a shorter length, which roughly keeps their lengths and angles.
 */
final class Surrogate {
    static final int NOVELTY_LENGTH = 256;

    /** A shorter novelty is mostly rounding. */
    static final double LEAST_NOVELTY = 4e-15;

    private static final double[] SIGNS = new Random(2)
            .doubles(Features.COUNT)
            .map(draw -> draw < 0.5 ? -1 : 1)
            .toArray();

    private final GaussianRows rows;
    private final ColumnTails tails;
    private final Features madeUpRows;

    /** The first known point. All else is measured from it, and its miss holds the labels' part of the gradient. */
    private final Sample origin;

    /** Combinations of the other known points, whose features are orthonormal. */
    private final List<Sample> basis = new ArrayList<>();

    private double errorPerNovelty = Double.POSITIVE_INFINITY;

    // Room to work in.
    private final Sample scratch;
    private final double[] loadings;
    private final double[] shifts;

    /** What is known at a point, or a linear combination of that. */
    private static final class Sample {
        final double[] features = new double[Features.COUNT];
        final double[] folded = new double[NOVELTY_LENGTH];
        final double[][] shapes;

        /** The true gradient less that of the Gaussian rows and of the tails as they are now fitted. */
        final double[] miss;

        Sample(int width) {
            shapes = new double[ColumnTails.SHAPES][width];
            miss = new double[width];
        }

        void add(double factor, Sample other) {
            Vectors.addTo(features, factor, other.features);
            Vectors.addTo(miss, factor, other.miss);
            for (int shape = 0; shape < shapes.length; shape++) {
                Vectors.addTo(shapes[shape], factor, other.shapes[shape]);
            }
        }

        void scale(double factor) {
            Vectors.scale(features, factor);
            Vectors.scale(miss, factor);
            for (double[] shape : shapes) {
                Vectors.scale(shape, factor);
            }
        }
    }

    Surrogate(RowMoments moments, double[] point, double[] truth) {
        rows = new GaussianRows(moments);
        tails = new ColumnTails(rows.weightedDeviations());
        madeUpRows = new Features(point.length);
        scratch = new Sample(point.length);
        loadings = new double[point.length];
        shifts = new double[point.length];
        origin = sample(point, truth);
    }

    /** The guessed gradient. Also fills in the point's novelty. */
    double[] gradient(double[] point, double[] itsNovelty) {
        double[] gradient = describe(point, scratch, tails.anyFitted());
        Vectors.addTo(gradient, 1, origin.miss);
        Vectors.addTo(scratch.features, -1, origin.features);
        fold(scratch.features, itsNovelty);
        for (Sample known : basis) {
            double part = Vectors.dot(known.features, scratch.features);
            Vectors.addTo(gradient, part, known.miss);
            Vectors.addTo(itsNovelty, -part, known.folded);
        }
        return gradient;
    }

    /** Makes the surrogate agree with true gradients. It passes over a point that tells nothing new. */
    void learn(List<double[]> points, List<double[]> truths) {
        int before = basis.size();
        for (int i = 0; i < points.size(); i++) {
            extendBasis(sample(points.get(i), truths.get(i)));
        }
        addTailsToMisses(1);
        basis.subList(before, basis.size()).forEach(known -> tails.observe(known.shapes, known.miss));
        tails.fit();
        addTailsToMisses(-1);
        if (basis.size() > before) {
            errorPerNovelty = Math.sqrt(basis.stream()
                    .skip(before)
                    .mapToDouble(known -> Vectors.dot(known.miss, known.miss))
                    .average()
                    .orElseThrow());
        }
    }

    /** The number of points learnt after the first. */
    int size() {
        return basis.size();
    }

    /** The error for each unit of novelty, as the points that were last learnt showed it. Infinite before any. */
    double errorPerNovelty() {
        return errorPerNovelty;
    }

    private void addTailsToMisses(double sign) {
        tails.addTo(origin.miss, sign, origin.shapes);
        basis.forEach(known -> tails.addTo(known.miss, sign, known.shapes));
    }

    private void extendBasis(Sample sample) {
        sample.add(-1, origin);
        for (int round = 0; round < 2; round++) { // once loses orthogonality
            basis.forEach(known -> sample.add(-Vectors.dot(known.features, sample.features), known));
        }
        double length = Vectors.norm(sample.features);
        if (length > LEAST_NOVELTY / 2) {
            sample.scale(1 / length);
            fold(sample.features, sample.folded);
            basis.add(sample);
        }
    }

    private Sample sample(double[] point, double[] truth) {
        Sample sample = new Sample(point.length);
        Vectors.addTo(sample.miss, 1, truth);
        Vectors.addTo(sample.miss, -1, describe(point, sample, true));
        return sample;
    }

    /** Fills in a point's features and shapes, and returns the gradient of the Gaussian rows and the tails. */
    private double[] describe(double[] point, Sample sample, boolean withTails) {
        double meanScore = rows.score(point, loadings);
        double[] gradient = rows.gradient(meanScore, loadings, shifts);
        madeUpRows.describe(meanScore, loadings, sample.features);
        if (withTails) {
            tails.describe(meanScore, shifts, sample.shapes);
            tails.addTo(gradient, 1, sample.shapes);
        }
        return gradient;
    }

    private static void fold(double[] whole, double[] folded) {
        Arrays.fill(folded, 0);
        for (int from = 0; from < Features.COUNT; from += NOVELTY_LENGTH) {
            for (int i = 0; i < NOVELTY_LENGTH; i++) {
                folded[i] += SIGNS[from + i] * whole[from + i];
            }
        }
    }
}
